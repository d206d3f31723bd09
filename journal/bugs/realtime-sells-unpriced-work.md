# Realtime sessions sold audio and models that had no price

A model found it while testing 0.4.0. Scripts: `realtime-sells-unpriced-audio`, `realtime-runs-unsold-transcription-model`.

**How it showed.** A model with no `audio_output` rate spoke at the price of text. Any model could be named for transcription, and was billed at the session's rates.

**Cause.** Neither setting was looked at.

**Fix.** An event that asks such a model for audio is refused. Audio is the API's default, so if `session.created` shows it, the gateway sets the session to text. Audio that comes all the same is withheld, and ends the session.
A model for transcription must be listed, and is billed at its own rates. Which one ran is taken from the server's echo, or an app could name a cheap one in an update that the server refuses.

**Options.** The wallet consents only to the rates of the model in the URL. Holding a second model to those kind by kind would refuse a usual transcriber beside a small model, whose text is cheap. So it is held to their dearest input and output.

**Cost.** A provider must now list its models for transcription, and give `audio_output` to a model that speaks.

**Tests.** The scripts, `a_model_with_no_price_for_audio_is_made_to_write` and `a_transcription_costs_the_rates_of_the_model_that_the_server_took`.
