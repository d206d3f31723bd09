# A repeat that did not finish threw the answer away

A tester, which is a model, found this in 0.5.0. An app repeated during the outage, and timed out or had its proxy killed. Afterwards nothing could collect the answer, and the job ran twice.

**Cause.** The repeat deleted the file with the token before it asked anyone, and wrote it back only after 90 s. Its hang-up also sent a stop.

**Fix.** [One record of a call](../one-record.md): a repeat takes the entry over, and it falls back unless the answer is delivered or gone. A repeat sends no stop before its answer has begun.

**Test.** `unfinished-repeat-throws-parked-answer-away`.

**Cost.** One synced write when a repeat takes an entry.
