# Five commands of the operator's each overlooked a case

Models that tested the operator's tools found these. Each script failed before its fix, and is its test.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `rotate-leaves-proves-entries-only` | `rotate --now` left a change of `proves_entries_only` unapplied | Generations are announced one ahead, and it went on to a second only for another scheme | It also compares the design of notes |
| `restore-refuses-a-code-paid-twice` | `restore` refused billing's file, which had a refused second payment of the same amount | It matched records to leaves by code and amount | A record with no index must match the leaf's payment too |
| `status-hides-drain-held-up-at-a-home` | `status` no longer named a draining node that still had seats, which is the manual's sign to stop it | It looked only at spread shards | It names each home that has yet to move off |
| `restore-forgets-maintenance` | After a restore, a node in maintenance lost its seats | The restore reset all state of moves | It keeps maintenance and the pause |
| `reopen-is-slow-with-many-shards` | `reopen` took 95 s for 1,024 shards, and stopped at the first failure | It sent one command after another | It has 128 out at once, and tries them all. 512 shards take under a second |

**Cost.** A pause or maintenance that ended after the backup came back with it, [until the keepers held both](restore-revives-ended-maintenance.md).

**Left.** If two records of one code both lack an index and are later than the backup, the first is taken.
