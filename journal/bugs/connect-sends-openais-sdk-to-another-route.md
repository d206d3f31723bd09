# `connect()` sent OpenAI's SDK to another route

`connect-sends-openais-sdk-to-another-route` was found by a tester of 0.5.0, which was a model.

**How it showed.** A provider sold llama.cpp's `/v1/embeddings` and its `/embeddings`. The SDK's call ran the second, paid $0.05 for $0.000003, and got another shape.

**Cause.** `connect` gives both vendors' SDKs one base URL, with no `/v1`. The proxy adds that only to a path which is not sold as it stands.

**Fix.** The proxy that `connect` starts puts `/v1` first for a request from a vendor's SDK, which it knows by its headers. Such a request then goes where it would under `wallet run`.
A base URL with `/v1` would have broken programs that add `/acme` to it. Preferring `/v1` for every client would send a plain request for `/job` to a route for `/v1/*`.

**Test.** The script.

**Cost.** None.
