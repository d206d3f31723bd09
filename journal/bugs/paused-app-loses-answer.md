# The fixes for slow readers and cut replies lost paused answers, and held streams back

Scripts: `paused-app-loses-answer` and `json-stream-held-back`. Found by a tester of those fixes. 0.3.0 had neither bug.

**How it showed.** An app that paused for 70 s got 1.1 MB of a 4 MB answer, and paid in full. A reply that was streamed as `application/json` gave no byte until it ended,
and a free `+json` download of over 16 MiB became a 503.

**Cause.** The fix for slow readers kept little unsent in each socket, so that a steady reader looks steady. Those same buffers had carried a paused reader past the 60 s limit on writes.
The fix for cut replies took every JSON type for one document.

**Fix.** The proxy and `wallet call` read up to 16 MiB ahead of their reader. Room comes back piece by piece, so a steady reader still looks steady.
JSON of no declared length is held for 3 s at most, and `stream+json` not at all. A free reply is read whole only as `application/json`, as in 0.3.0.

**Tests.** Both scripts, which failed before, and `it_reads_up_to_its_limit_and_on_as_the_reader_does` for the bound. No test pauses the reader of `wallet call`.

**Cost.** One more task for each reply in the proxy, and up to 16 MiB for each that is not being read. JSON of no declared length that is cut after 3 s is again a broken connection,
so only the refusal of an SDK's automatic repeat guards it. A caller that uses no wallet's proxy still has about 1 MB of slack, where it had several.
