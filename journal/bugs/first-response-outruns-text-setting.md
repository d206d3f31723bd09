# A first response ran as audio before its session was set to text

A model found it while testing the fixes of sockets, which had caused it. Script: `first-response-outruns-text-setting`.

**How it showed.** An app asked for a response before `session.created`. Its audio was withheld, and charged.

**Cause.** The gateway set the session to text only in answer to that event, and passed the app's events on before it.

**Fix.** For a model with no price for audio, they wait for it.

**Cost.** A server that never sends it delays such a session's first event by 10 s, and one that is slower than that still has the bug.
