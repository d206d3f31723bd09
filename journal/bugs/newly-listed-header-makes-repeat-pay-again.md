# A repeat paid again once its route listed one more header

A tester, which is a model, found this in 0.5.0. During an outage the operator added `accept` to a route's headers. An app had sent that all along, and its repeat ran the job again.

**Cause.** A request was known by the headers that the present price table lists.

**Fix.** An entry has a second hash, of every header that any route could list and the wallet would send. Either hash makes a repeat.
That one alone would not do: some clients number their tries in a header that no route lists, and each would pay again.

**Test.** `a_try_is_known_again_whatever_its_route_lists_by_then` and `a_repeat_that_is_alike_in_all_its_headers_collects_though_others_are_sent_now`.

**Cost.** A hash of each request's headers, and up to 75 bytes in the step that saves its spend. A client that numbers its tries that way still pays again if the list changes between them.
