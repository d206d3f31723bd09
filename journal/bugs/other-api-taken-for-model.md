# Another API's request was taken for a model's

Found by a model that tested the fixes to the wallet's guards. [One of them](identity-fields-by-other-path.md) caused it.

**How it showed.** `POST /tickets/7/messages` about a car's `model` lost its `metadata` and got a 200. Ollama's `/api/embeddings` was refused for its `options`. 0.3.0 passed both whole.

**Cause.** Any path that ended as a vendor's does was a model's, given a field `model`. For images and audio the ending alone sufficed.

**Fix.** Away from the vendor's own path under `/v1`, the body must also have a field in which that API takes its prompt, such as `messages` for `/messages` and `input` for `/embeddings`.
For chat, images and audio, either that or `model` will do. An SDK always writes these and the provider cannot change them, so no path of its choice gets an app's ids.

**Set aside.** Matching only with and without `/v1`, which is all that the proxy rewrites. The provider also hands out the base URL, so it could collect ids at `/openai/v1`.

**Tests.** `another_api_keeps_its_body_though_its_path_ends_as_a_vendors_does` failed before the fix.

**Cost.** Another API that has a vendor's ending and its fields too is still taken for it, and needs `--allow-field`.
