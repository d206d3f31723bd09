# A long recording held up the app's ping

A model found it while testing 0.4.0. Script: `long-recording-loses-paid-response`.

**How it showed.** At a round trip of 350 ms, two minutes of audio took a minute to leave. The SDK's ping waited behind it, so the app hung up. The response then ran and was charged.

**Cause.** The proxy read from the app no faster than it could send. And a session went on sending what it had been given after its app had gone.

**Fix.** The proxy reads up to 64 MiB ahead, and so answers pings. A session whose receiver is dropped stops at once. Beside it: messages that could not leave for 30 s ended a session whatever was running. Now that waits until
the gateway has also had nothing to send for a minute.

**Left as it was.** One piece of 48 KiB leaves for each round trip, so the recording is as slow as it was. Past 64 MiB a ping still waits.

**Tests.** The script could pass by chance, since what lay before the ping depended on the kernel's buffers. It now puts the whole recording before the ping, and counts the 20 s from the recording's start.
