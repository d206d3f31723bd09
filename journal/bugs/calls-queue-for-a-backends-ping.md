# Accepted calls waited ten seconds for a backend that was idle

Found by the model that traced `overloaded-gateway-is-slow-for-taken-calls`. The fix for [forgotten connections](forgotten-http2-link-charges-unrun-calls.md) had brought it in, after 0.4.0.

**How it showed.** A gateway with a sixth of a core claimed 400 calls a second, and passed 50 on. The rest waited until the load ended: p50 was 7 s, and p99 11 s. It may be why chats failed on a starved host in [the runs of the fixes' cost](../cost-of-fixes.md).

**Cause.** Each call took an asynchronous lock to see whether its HTTP/2 connection was alive. Once one call had waited for a pong, there was a queue, and a fair lock passes one waiter in each round of a busy thread. The queue never ended.

**Fix.** A call waits for a sign of life or for the lock, whichever comes first. Only the holder pings.

**Test.** That script's p99 fell to 1.6 s with this change.

**What the fix broke.** `stalled-http2-backend-uses-up-descriptors` came back. In four runs of eight the gateway had 218 to 253 of its 256 files open, where 38 are usual, and in one it ran out.
[Dials are now shared](stalled-http2-backend-uses-up-descriptors.md).
