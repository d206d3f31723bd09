# An open socket stalled its wallet after a rotation

A model found it while testing 0.4.0. Script: `open-socket-stalls-wallet-after-rotation`.

**How it showed.** Beside one quiet subscription, the wallet's next call hung for 324 s, until the session was closed with 1008.

**Cause.** The crossing waited for the instalment. That was settled only once another had come, which waited for the crossing.

**Fix.** The gateway that lent it tells the session of the switch. The session settles it once nothing is running, and waits five minutes for the next. The model in `cover.rs` has that step.
Work that the server begins by itself meanwhile is charged to the next instalment.

**Wrong guesses.** At first no message passed on an outdated instalment. A model that tested this showed that running work may need one to end, in `open-microphone-stalls-wallet-after-rotation` and `rotation-holds-back-realtime-cancel`.

**Cost.** The seconds of the crossing are free.

**Left as it was.** Taking back an allowance still waits for its holder's instalment, for up to five and a half minutes.
