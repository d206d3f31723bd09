# One failed load of a prover stopped a page until a reload

**Found by** a tester (a model), with `tests/bugs/page-keeps-failed-prover`, which is the test.

**Cause.** A dead worker has no tasks, so it was always the one chosen. Its failure also looked like a task's: final for a proof, and a refusal of the provider's key for a check.

**Fix.** A task's own failure is now a result, so a rejection always means the worker. That one is dropped, and the error is one that the wallet and SDKs retry. It costs nothing.
