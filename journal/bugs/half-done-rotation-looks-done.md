# A rotation that had stopped half-way looked done

A model met it once while [following the manual](../adoption-from-the-manual.md), on a starved machine. Test: `a_rotation_that_has_stopped_half_way_is_named_until_it_is_finished`.

**How it showed.** `rotate --now` lost the ledger and failed. `status` was then healthy, in a new generation. But that was one which had been planned before, so a stolen gateway would have had its key.

**Cause.** `--now` hands out a new seed, and then switches once for each generation on the way to it. `status` judged gateways only by the switches that were set, and after the first of two nothing was amiss there.

**Fix.** A generation is announced when the seed before it is handed out, which is before any switch. So the ledger's own notices show a seed that is out and has no switch, and `status` now needs attention while there is one.

One entry for both switches would be a new stored format. It would also miss a command that fails before its first switch.

**Cost.** A planned rotation that is waiting for its bundles looks the same, so `status` names that too, until `rotate` is run again.
