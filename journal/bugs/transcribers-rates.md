# A transcription model had the wrong rates

Testers, models, found both. Scripts: `transcriber-ignores-sessions-prices` and `default-transcriber-costs-sessions-rates`.

**How it showed.** Work worth $0.002 cost as much after a cut to half, $0.03 after a rise, and $0.032 if only the server named the model.

**Cause.** A session copied a model's rates whenever the app named it, and knew no others.

**Fix.** It keeps the price table of its opening beside today's, and looks any name up in both, as for its own model. The copies, and their limit of 16, are gone.

**Cost.** A model that is added to the table can be used only by sessions that open afterwards.
