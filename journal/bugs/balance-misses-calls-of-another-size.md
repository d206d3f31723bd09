# A restored snapshot missed calls of another size

**Found by** a model that fixed [the first such bug](snapshot-and-witness.md). A tester, also a model, showed it on real processes: `balance-misses-calls-of-another-size`.

**How it showed.** After a snapshot was put back, `balance` was $0.076 too high, and `current`.

**Cause.** `balance` looks up the heads, and the one lane that a call like the last would take. A call of another size spent none of them.

**Fix.** A process whose first call will take another lane first renews that purse's head. So each process that pays leaves a trace where `balance` looks.

Looking up every lane would cost seven fees or more after each `balance`. Calling a balance `current` only then would make it false for nearly every wallet, and break programs that wait for it.

**Tests.** `a_snapshot_also_finds_out_about_a_call_of_another_size`, and the script.

**Cost.** One base fee and one round trip, for a command whose call needs another lane than the last command's.

**What is left.** A snapshot from the middle of a process whose later calls were all of other sizes, and a copy that pays within ten minutes of this process's own call. `exhaustive` is false in both.
