# A GET with a body made one caller get another's answer

Script: `get-body-swaps-answers`. Found by a model that tested the connectors.

**How it showed.** With Python's `http.server` as the backend, a paid GET with the body `{}` made the next caller's call fail with 501. With a body that was
itself a request, each later caller got the answer of the one before.

**Cause.** Only free routes refused a body. The backend left it unread, and the gateway gave the connection to the next caller.

**Fix.** A GET on a route with one price refuses a body, in the quote, so a wallet refuses it before it pays. The same mistake is open to a DELETE, and to a POST
whose handler ignores its body. So a DELETE with a body, and any body that begins with a word in capitals, is sent with `Connection: close` and its connection is not kept.
Merely not keeping it would still let the backend run the second request unpaid. `close` goes on a line of its own, before `te`, since `http.server` compares the first such header whole.

**What it left.** A JSON body that a POST handler left unread could not be run, but [still failed the next call](unread-post-fails-next-call.md).

**Tests.** `a_get_with_a_body_is_refused_unspent` and `a_body_that_may_be_left_unread_is_the_last_thing_on_its_connection`, in the gateway's `paid` tests.

**Cost.** An API that reads a GET's body must be sold as a POST. The bodies above take a new connection each.
