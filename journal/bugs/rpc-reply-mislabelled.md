# A JSON-RPC reply under the wrong type kept the wallet's ids

One case of the script `rpc-batch-misanswered`, found by a model that tested the clients.

**How it showed.** A backend sent plain JSON as `text/event-stream`. The app's calls 2 and 1 got each other's answers.

**Cause.** The wallet chose by `Content-Type` where to look for ids, and found no `data:` lines. Most clients parse the body whatever its type. Events that were labelled as JSON had the same fault.

**Fix.** The body's first byte that is not blank decides: a letter or a colon begins an event stream, and anything else a document.

**Test.** `a_json_rpc_reply_gets_its_ids_back_whatever_it_is_labelled_as` failed without the fix. The fix costs nothing.
