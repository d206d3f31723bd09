# A cut reply had SDKs pay twice

`sdk-pays-twice-for-cut-reply`, found by a model in the first independent check of 0.3.0.

The link to the relay broke while an image was on its way. The proxy had sent `200 OK`, and could only drop the connection. The vendors' SDKs take
that for a network error and repeat the request, so it ran and was charged twice. The proxy held a reply back only if the gateway had had it whole.

It now holds every paid JSON reply, up to 16 MiB, and answers 502 `answer_lost` if that breaks off. That alone leaves the same loss for speech, which must
flow, and for larger documents. So the proxy also remembers for a minute which try at which request was cut (`serve/cuts.rs`). The SDKs number their tries in
`x-stainless-retry-count`, and the next try gets the 502. A new request has the number 0 and is paid for as usual.

Test: `an_sdk_does_not_pay_again_for_a_reply_that_was_cut`, with JSON and with sound.

Cost: a JSON reply's first byte waits for its last, and an SDK's request is hashed once more. A client that repeats by itself without numbering its
tries cannot be told from one that means to call again.
[A later fix](unnumbered-retry-pays-twice.md) covers it.
