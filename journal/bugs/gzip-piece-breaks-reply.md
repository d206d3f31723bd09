# A sound compressed reply was lost, and charged in full

Script: `gzip-piece-breaks-reply`. Found by a model that tested the connectors.

**How it showed.** A gzip or deflate reply that was flushed in blocks of 32 or 64 KiB broke off every time.

**Cause.** When the output filled just as the input ran out, the gateway asked the decoder for more with no input. `compression-codecs` turns deflate's "no progress" into an error.

**Fix.** An error with no input means that the decoder wants more. A real one shows again with the next input, or as a body that ends before its stream does.

**Test.** `a_packed_reply_may_pause_after_any_number_of_bytes`. The fix costs nothing.
