# One cut-off machine closed a healthy home

Script: `one-machine-closes-everyones-home`. Found by a model that tested the operator's tools. It came with [the fix for unreachable homes](unreachable-home-stays-open.md).

**Cause.** The ledger counted complaints by the gateways' names, and several machines may share a bundle.

**Fix.** A complaint names its process. A name complains only if most of its processes do, and most names must. Counting processes alone would let one stolen bundle outvote the rest.

**Tests.** The script, and `one_machine_does_not_speak_for_its_bundle_nor_one_bundle_for_the_others`.

**Cost.** A field in a request that no release has had.
