# A call on a socket was paid for twice after a kill

**Found by** a tester, which is a model, with `socket-call-is-paid-twice-after-kill`, which is the test. Release 0.4.0 has it too.

**How it showed.** The proxy was killed during a JSON-RPC call on a WebSocket, and started again. viem repeated the call, which ran and was paid for again.

**Cause.** A socket's calls went straight to the wallet, so they were on no roll.

**Fix.** They pass the desk, as calls by HTTP do. The app stays on the roll until the kernel has its reply, or for good if a stop gives the call up.

**Cost.** A write of the roll for each such call. After a lost answer, one identical call is refused, as by HTTP.

**Left.** A kill resets a socket that has unread messages, which can destroy a reply that the kernel still holds. Its repeat is then paid for.
