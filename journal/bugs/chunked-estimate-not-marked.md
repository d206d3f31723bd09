# A head said what only the reply's end could know

Scripts: `chunked-estimate-not-marked`, `rpc-stream-without-trailers-charged`. Both were left by earlier fixes, and found by the model that made those: see [free-transcription](free-transcription.md) and [charged-for-nothing](charged-for-nothing.md).

**How it showed.** A chunked film with no report was charged by guess, and its receipt said `estimated: false`. And a caller without `TE: trailers` paid in full for a JSON-RPC call that was turned away inside an event stream.

**Cause.** The mark of a guess had no place after the head, but in an event stream. And that caller's ticket was signed before the answer came, so that it could go in the head.

**Fix.** The mark is also a trailer, on every front, and the wallet reads it. JSON-RPC that is still arriving is settled at its end for every caller, as units already were.

**Set aside.** Holding the stream until its answers have come would keep the ticket in the head. But a server may ask its client something in that stream, and wait for the reply.

**Tests.** `a_guess_is_marked_though_its_reply_has_no_length`, through wallets, direct and sealed, and `a_caller_that_asks_for_no_trailers_pays_for_no_call_that_is_turned_away`. Both were seen to fail without the fix.

**Cost.** A client that reads no trailers must fetch the ticket of such a JSON-RPC reply, where 0.3.0 gave it a header. Wallets of 0.3.0 ignore the new trailer.
