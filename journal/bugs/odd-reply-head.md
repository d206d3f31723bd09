# A reply that no wallet could read was charged in full

Scripts: `odd-reply-head-loses-paid-answer` and `long-http2-head-cuts-others-answers`. Testers, who were models, found both in 0.4.0.

**How it showed.** With 93 `Link` lines, or a control character in a header, the app waited 30 s for `answer_lost` and paid the whole price. One HTTP/2 head of 50 kB cut the paid downloads of all who shared that connection.

**Cause.** The gateway passed on heads that a wallet takes for a broken line. And HTTP/2's client applied a server's limit on a block of fields, which ends the connection.

**Fix.** A control character becomes a space, and past 84 lines those of one name are joined, so the answer arrives. Refusing it would have cost the provider its work. A head with over 14 KiB to pass on gets 502 for the base fee.
A client decodes a block of up to 8 MiB, and fails only that stream. A JSON-RPC reply past the 256 MiB that a wallet holds is broken off for the base fee, which has no test.

**Tests.** `a_reply_head_is_made_one_that_a_wallet_can_read_or_is_refused` and `a_reply_whose_head_is_far_too_long_fails_only_its_own_stream`.
