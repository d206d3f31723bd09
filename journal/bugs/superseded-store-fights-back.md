# A replaced store process came back and ousted its replacement

Found by a model that tested the operator's tools.

**Cause.** A process that heard of a newer one exited like any failure. systemd started it again, its new incarnation ousted the replacement, and the two took turns for ever.

**Fix.** It exits with status 78, which the unit in `ops/` does not restart. A reboot of the old machine still started it once, which was [another bug](old-store-ousts-replacement.md).

**Tests.** `an_old_process_ends_when_a_new_one_takes_its_name` checks the kind of error, and `superseded-store-fights-back` plays the unit.

**Cost.** Another supervisor must be told of that status.
