# A transcription was free if the app left before its report

A model found it while testing 0.4.0. Script: `early-close-makes-transcription-free`.

**How it showed.** An app read the words from the deltas, closed, and paid two base fees for work worth $0.01.

**Cause.** Only responses counted as running, so the session did not wait for the report.

**Fix.** `Running` also holds each transcription, from its first words, or from its commit if the server has said that it transcribes.

**Options.** Each could also need cover, as a response does. But a server that never reports one would then stall the session, turn by turn. The two spare responses cover them, and an overrun ends the session.

**Tests.** The script, and `a_finishing_session_begins_nothing_and_waits_for_each_kind_of_work`.
