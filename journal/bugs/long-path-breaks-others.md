# One unpaid request cut everybody's running calls

Scripts: `long-path-breaks-others` and `long-header-breaks-others`. Found by the first independent check of 0.3.0 and by a reading of the code, both by models.

**How it showed.** An unpaid GET with a path of 9 kB, or a header of 15 kB, broke all four paid streams of another caller.

**Cause.** nginx answers a long field in HTTP/2 by closing the connection, and all calls to a backend shared one.

**Fix.** Unpaid requests share connections only with each other, which also covers whatever else a server dislikes, such as many resets. A request with over 2 KiB of path and headers gets a connection
to itself, paid or not. A cap would have refused requests that some backends take, and been wrong for a server with a lower limit.

**Test.** `unpaid_requests_and_long_heads_stay_off_the_connection_that_paid_calls_share`.

**Cost.** A handshake for each call with a long head, and one more connection for each thread and HTTP/2 backend.
