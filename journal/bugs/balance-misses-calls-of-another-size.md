# A restored snapshot missed calls of another size

**Found by** a model that fixed [the first such bug](snapshot-and-witness.md). A tester, also a model, showed it on real processes: `balance-misses-calls-of-another-size`.

**How it showed.** After a snapshot was put back, `balance` was $0.076 too high, and `current`.

**Cause.** `balance` looks up the heads, and the one lane that a call like the last would take. A call of another size spent none of them.

**Fix.** A process whose first call will take another lane first renews that purse's head. So each process that pays leaves a trace where `balance` looks.

Looking up every lane would cost seven fees or more after each `balance`. Calling a balance `current` only then would make it false for nearly every wallet, and break programs that wait for it.

**Tests.** `a_snapshot_also_finds_out_about_a_call_of_another_size`, and the script.

**Cost.** One base fee and one round trip, for a command whose call needs another lane than the last command's.

## The second fix

That left a snapshot from the middle of a process. It also charged a fee for two equal calls in a small wallet, whose first call had left no lane to be the witness.

The cost of looking up every lane had been misjudged. A lane that was looked up is renewed only when a call needs it, so calls in turn still pay one fee. `balance` and a starting proxy now look up all of them, and the trace and the early renewal are gone.
The model's test now takes its snapshot in mid-process.

**Cost.** About six more look-ups for each `balance`. After that, or a proxy's start, calls side by side pay one fee for each lane that they use, and each such call can be linked to the look-ups by its time.

**What is left.** `balance` asks nothing about the lanes of a running proxy, nor about its own within ten minutes of paying. A copy's calls from just those lanes are missed until that process next needs one.
Asking would link the proxy's next calls, or every call of a page that shows its balance after each. `exhaustive` is false in both cases. `a_process_that_has_just_paid_finds_out_about_a_copys_call` is the expected failure.
