# An outage of over 30 s lost a paid Realtime response or MCP result

Scripts: `outage-loses-paid-realtime-response`, `slow-app-loses-paid-realtime-response` and `outage-loses-older-transports-tool-result`. Models that fixed sockets found the first two by reading, and a tester, a model, found the third.

**How it showed.** The line was down for 45 s. The response or the tool ended meanwhile, and was charged and lost.

**Cause.** Three rules gave 30 s to a reply whose ticket had come in its head, where other paid answers have ten minutes. The gateway closed its row, since it might never end. The wallet stopped looking for it.
And a session took a send that had stalled for its caller's leaving, and threw away all that followed.

**Fix.** The row's and the wallet's exceptions are gone. A reply with no end of its own now finds one: a session finishes once it has had no link, or a stalled one, for 30 s, and its last events wait as any answer does.
A stream that only listens ends then too, since a server allows a session only one. The older transport's stream stays, because it is the session.

**Wrong guess.** The gateway's rule was taken for the only cause. With that mended the script still failed, which showed the wallet's.
A tester, a model, then found that a hang-up after a stall cancelled nothing (`hang-up-after-pause-cancels-nothing`). Watching the stalled send was not enough, since a stop ends that well. The caller is watched after it too.

**Cost.** An app waits up to ten minutes for a socket whose line is down. It then gets what it has paid for, and 1012.
