# A relay that was 2 s behind threw away paid answers

Script: `late-relay-loses-calls`. Found by the first independent check of 0.3.0, which was a model's.

**How it showed.** With a gateway's bytes 3 s late, a call ran and was charged, and the relay answered that it had lost it.

**Cause.** Life was judged by pongs alone, and they wait behind replies.

**Fix.** A link is *late* when its pong is, and then other links are preferred as before. It is *silent* only while no byte comes either, and a call is given up only after 2 s of that.

**Test.** `a_call_is_kept_while_its_gateways_bytes_keep_coming`. The fix costs nothing.
