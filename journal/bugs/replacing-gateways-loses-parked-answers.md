# Replacing gateways by the manual lost what they had parked

**Found by** a tester (a model), with `replacing-gateways-loses-parked-answers`.

**How it showed.** An answer was parked on both gateways. The operator added a gateway and retired one, twice. The answer was gone and stayed charged. `node drain` had said that a gateway holds no state.

**Cause.** A stop handed on the rows in memory, and nothing read the disk.

**Fix.** A gateway that stops [leaves each record on two that stay](../finding-parked-answers.md#handing-the-shelf-on), and logs it if none will take one. `node drain` and the manual say so.

**Test.** `a_gateway_that_stops_leaves_each_record_on_two_others_and_makes_no_needless_copy` replaces five gateways in turn. `a_record_that_is_handed_on_keeps_its_age_and_displaces_no_younger_one` checks that copies still expire.

**Cost.** A stop takes as long as copying what fewer than two others have, and a record then lies on three disks.
