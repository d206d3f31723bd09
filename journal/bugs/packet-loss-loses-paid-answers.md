# Lost packets, a dead relay or a long pause cost a paid answer

Scripts: `suspended-call-loses-long-answer` and `relayed-answer-hangs-behind-balancer`. Found by models that tested the running system.

**How it showed.** A call was charged in full, and its answer broke off or never ended.

**Cause.** An answer lasted only as long as its connection, and the wallet could only guess whether a silent one was alive.

**Fix.** [Answers resume](../wallet-resume.md).

**Tests.** `resumed::` in the wallet's tests, and the model in `core/resume`.

The third script had to change. It cut a gateway off by dropping its port. The links that this gateway had dialled to others survived that, so the wallet rightly resumed the quiet answer over
them and went on waiting. The script now drops those links too, with the same limit, and 0.3.1 still fails it.
