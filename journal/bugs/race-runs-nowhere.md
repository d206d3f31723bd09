# One proof that was raced at dozens of gateways ran nowhere

Found by a model that tested the core: 2 races of 30, with 36 gateways 250 ms apart.

**Cause.** When three attempts held one replica each, all released their claims and tried again. After a second they all said `in_progress` of each other.

**Fix.** An attempt that is barred by several rivals gives way only if one has a higher number. Otherwise it keeps its grants and asks again. So the highest of all never gives way. It releases nothing, so S2 is untouched.

**What failed.** At first the lower attempts still tried again, and 3 simulated races of 200 ran nowhere with five replicas. Once they gave up at once, 1 still did: a late refusal made the highest attempt give way while it was waiting to ask again.

**Test.** `a_race_of_dozens_of_distant_gateways_has_one_winner` runs 400 such races. `planted.toml` puts the bug back, which fails it.

**Cost.** Beside two claims of dead gateways, `in_progress` may take 2.5 s.
