# A delivered call left its answer to the next equal call

A tester, which is a model, found this in 0.5.0. A relay thawed while 2,000 calls were being given up. Up to 150 later calls got an earlier call's answer, and never ran.

**Cause.** A call went on asking while its token was being saved. If the answer came meanwhile, the queued write still happened.

**Fix.** [One record of a call](../one-record.md): a call first ends, and only the code that reports its error marks the entry as lost. So no call is both delivered and lost.

**Test.** The model in `wallet-core/src/model/proxies.rs` checks that no delivered answer is collected, and catches the planted `LosesADeliveredAnswer`. The tester's script, with 2,000 calls, is not kept.

**Cost.** None.
