# Four suspected bugs that the manual describes

A model ran each on real processes. None breaks a promise, and nothing was changed.

| Case | What it showed | Why it stays |
|---|---|---|
| An app repeats a job after its own time limit | Two runs, both paid | The proxy sees only a hang-up, which is also how a user stops a call to ask anew. [The manual](../docs/pay/apps.md#the-proxy) serves that request |
| A proxy dies and leaves no note, as one of 0.3.0 does and a machine's crash may. The note was deleted to show this | Two runs, both paid | The open spend alone [cannot tell a waiting app from one that left](bugs/proxy-restart-pays-twice.md). The manual says so, and a synced note would add a write to every call |
| A free call of 12 s, behind a balancer that takes its pings to another gateway | Two runs, no charge | The manual requires a free route to be safe to repeat |
| An HTTP/2 backend freezes with a call | The call was still waiting when the run ended, after 130 s | [A busy backend answers no ping either](bugs/busy-http2-backend.md), and the stated limit is 600 s of silence, as in HTTP/1.1. A kernel's limit on unacknowledged bytes would also cut an upload that a busy backend leaves unread |
