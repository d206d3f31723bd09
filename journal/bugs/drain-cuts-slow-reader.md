# A draining relay cut the end off a paid answer

Script: `drain-cuts-slow-reader`. Found by the first independent check of 0.3.0, which was a model's.

**How it showed.** After SIGTERM, a wallet on a line of 40 kB/s lost the end of an answer of 250 kB.

**Cause.** A connection was finished once its streams were, and its unwritten bytes then had 2 s.

**Fix.** It is finished only when its queue is empty too. A server then waits for its peer to close for up to a minute, since the kernel still holds some, and a frame from the peer would draw a reset.

That was not enough for the new test, whose peer was slower. A peer that is only receiving sends nothing, and the server's ping waits behind the reply, so it counted as silent. A full socket that takes bytes again now counts as a sign of life.

**Test.** `a_server_that_drains_waits_for_a_slow_peer_to_take_its_last_bytes`.

**Cost.** A frozen peer can hold up a relay's or a gateway's exit for a minute more.
