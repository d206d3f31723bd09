# A model's stream was cut when its app paused

Script: `paused-models-stream-is-not-read-ahead`. Found by a model that tested 0.5.0.

**How it showed.** An app paused for 25 s in a stream of 50 MB with log probabilities, and the backend gave up. The same events on a route at one price all arrived.

**Cause.** Only the two functions that pass downloads on had a spill.

**Fix.** The spill is [a part of the backend's reply](../answers-on-disk.md), so every reader has it. A stop meters what the spill holds, since the model has done that work.

**Test.** `a_models_stream_is_read_ahead_for_a_caller_that_pauses_and_a_stop_pays_for_that_work`.

**Cost.** A model now runs on for a caller that has paused, so a stop after the pause pays for more.
