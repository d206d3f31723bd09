# A request that Node.js shed unrun cost the base fee

It was what [an earlier fix](slow-reader-fails-others-http2-calls.md) had left, as a known issue of 0.5.0.

**Cause.** Node.js resets each new stream of a connection for which it holds 10 MB, with `ENHANCE_YOUR_CALM`. A call that left before the first 128 KiB of another's download had come met that.

**Fix.** A stream that is reset so before its reply's head costs nothing. It is not sent again, since that code promises nothing, and a proxy may pass it on after the work was done.
From then on, each body for that server waits until a ping shows that its head has been read. Node.js sheds as it reads the head, so the body has not left, and the call safely takes another connection. A download is also noticed after 32 KiB.

**Test.** `a_request_that_is_shed_costs_nothing_and_later_ones_move_before_their_bodies_leave`, against a server that the test plays.

**Cost.** One round trip for each call to a server that has shed one. **Left:** the first such call at each gateway still fails, and so does any with no body.
