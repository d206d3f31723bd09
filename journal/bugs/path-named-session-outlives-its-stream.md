# A tool could be charged after a stream that its path names had ended

It was what [an earlier fix](tool-runs-for-a-stream-that-has-gone.md) had left. A model noted it there, by reading.

**Cause.** On MCP's older transport a wallet refuses calls for a session whose stream it has seen end, but did so only if a query names that session. A path might be the route's own, which calls with no session use too.
So a call to `/messages/ID` named no stream, and a server that had yet to notice the end ran it for nobody.

**Fix.** A session also ends with its stream if its path differs from that stream's.

**Test.** `a_session_that_a_path_names_ends_with_its_stream_unless_that_is_the_streams_own`. It was not reproduced on real processes.

**Cost.** None.
