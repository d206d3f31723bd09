# A reply that an orderly close had cut looked whole

Scripts: `dead-backend-stream-ends-well`, `cut-batch-closed-up`, `error-event-has-no-type`. Found by testing of the connectors and use as a new user would, all by models.

**How it showed.** A backend that was killed behind nginx gave the app half an answer and no error. A cut JSON-RPC batch came as a well-formed, shorter list, at the full price. And where the gateway did add an error event, clients that go by `type` lost it.

**Cause.** The gateway trusted the framing. A reply that ends with its connection has none, and a proxy turns that close into a proper last chunk.

**Fix.** The content says whether a reply is whole. A stream is whole after its API's last event, its final counts, or a finish reason for each choice that has begun. Otherwise half an event is dropped and an error follows, in a shape that all three APIs' clients read. JSON with no declared length must close its brackets, or it gets 502 or is broken off, for the base fee. A comment line now passes without waiting for a blank line.

**Tests.** In the gateway, `a_stream_that_closes_before_its_end_gets_an_error_in_the_apis_shape` and `json_that_an_orderly_close_cuts_is_the_backends_failure`. In the meter, `a_keep_alive_comment_passes_without_a_blank_line`.

**Cost.** One more search of each chat chunk, a reading of each chunk's choices when `n` is above 1, and a pass over JSON of undeclared length. A server that sends no end of any kind now gets an error after its answer. A stream in no known shape cannot be judged, and counts as whole.

**Wrong guess.** Looking at finish reasons seemed to be enough, but the quick path for text never saw one that shares a chunk with text, as vLLM's does. The first rule also took a closing usage chunk with no output for a cut, which an older test caught.
