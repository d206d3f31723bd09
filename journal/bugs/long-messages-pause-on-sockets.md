# Each long message on a socket waited 50 ms

**How it showed.** `tests/call-kinds` took 6.7 s to send 8 MiB of audio to a Realtime session in messages of 64 KiB. The backend alone took 0.08 s.

**Cause.** The wallet pauses between short pieces, so that an app's messages share a request. It judged by what was left of the current message, and not by the piece that it had just sent. So the end of each message passed for a short one.

**Fix.** Only a piece that was not full is followed by a pause. A session still sends one piece of 48 KiB for each round trip, which at 70 ms is ten times the rate of live audio.
