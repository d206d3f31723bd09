# Three more ways in which a repeat paid again

A tester, which is a model, found these in the first hour of [the one record](../one-record.md). Each broke what its manual had newly promised.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A repeat got the first bytes of a film, and its connection broke. The next one paid again | Once its answer had begun, a repeat counted as a first call whose app had hung up | A collected answer stays lost until its last piece has been given out | `interrupted-collection-pays-again` |
| A proxy was killed in a chat's stream, which had an `Idempotency-Key`. The repeat paid again | A model's stream gives its entry up when it begins | One with a key keeps it | `keyed-stream-is-paid-again-after-kill` |
| An app gave up 3 s into an outage, and repeated at once. The job ran twice | The wallet did not yet know that no gateway would hear the stop | Any hang-up of a call with a key marks it as lost. Its repeat pays, unrefused, if the stop has destroyed the answer | `app-that-gives-up-early-in-outage-pays-twice` |

**What is left.** With no key, an app that gives up in an outage's first seconds and repeats within half a minute still pays again. So does the Rust crate's caller that drops a collected answer half read.

**Cost.** One synced write when an app hangs up on a call that has a key. A stream with a key is on its proxy's roll until its end.
