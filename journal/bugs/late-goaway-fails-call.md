# A call that a busy HTTP/2 backend turned away unread was reported as run

Script: `late-goaway-fails-call`. Found by a tester of clients and connectors, a model.

**How it showed.** A backend was busy for 4 s and then closed in good order, naming the waiting call as unread. The call got a final 502 and paid the base fee.

**Cause.** A refusal was expected within a round trip, so a request was kept for a second. After that a refusal counted as a broken connection.

**Fix.** A request with a body of up to 16 KiB is kept until its reply begins, and goes again. A longer one is still dropped after a second, since a slow answer would hold its memory. Its late refusal costs nothing and says `x-should-retry: true`.

**Test.** `a_request_that_is_turned_away_late_goes_again_or_costs_nothing`, seen to fail without the fix.

**Cost.** A call that waits for an HTTP/2 backend holds up to 16 KiB more, which is counted.
