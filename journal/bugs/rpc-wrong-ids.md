# JSON-RPC answers reached the app under other calls' ids

Scripts: `rpc-wrong-ids`, found by a model in the first independent check of 0.3.0, and `rpc-ids-not-restored`, found by a model that tested the clients.

**How it showed.** An app that counts from 0 got each answer under the id of its next call. It took a reply with `NaN`, a byte order mark or Latin-1, an answer
that repeats `method`, or an event whose data has several lines.

**Cause.** The wallet numbers calls from 1, and left its numbers in whatever a strict parser refused, one line at a time. Clients read more than that parser does.

**Fix.** Ids are found with the meter's lenient scanner, in every document of the reply, also one that is cut short. A message is the server's own request only if it has
a `method` and neither `result` nor `error`. A stream is read by the event: all but its data is blanked in a copy of the same length, so places in one are places in the other.
A reply in UTF-16, which Python would read, is an error.

**Tests.** `every_reply_that_some_client_reads_gets_its_ids_back` failed before the fix. It splits each reply at every size up to 59 bytes.

**Cost.** A line of a stream waits for the blank line that ends its event, as it would in the client.
