# Vain collecting used up the minute in which a repeat is refused

A tester, which is a model, found this in 0.5.0. A repeat came 38 s after its error, looked for the answer for 30 s, and then ran the job again.

**Cause.** The guard was asked only after the collecting had failed, and by then its entry was over a minute old.

**Fix.** [One record of a call](../one-record.md): the entry that collects is the one that guards, and it has no minute.

**Test.** `repeat-within-a-minute-is-not-refused-after-outage`.

**Cost.** A job whose answer turns out to be gone is refused once even hours later.
