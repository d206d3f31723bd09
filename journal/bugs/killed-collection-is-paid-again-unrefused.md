# A collection that was killed was paid for again

A tester, which is a model, found this in 0.5.0. A proxy was killed while it passed a collected video on. The SDK's retry ran the job again, with no refusal.

**Cause.** A collected answer had no payment, so the proxy took it for a free one and dropped its guard at the head.

**Fix.** [One record of a call](../one-record.md): a collected answer is a paid one. Its entry stays until the app has the end, and outlasts a kill. The retry collects again, or is refused once if the gateway no longer has the start.

**Test.** `killed-collection-is-paid-again-unrefused`.

**Cost.** None.
