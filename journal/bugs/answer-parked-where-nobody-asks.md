# An answer was parked where nobody asked, and called gone

**Found by** a tester (a model), with `bequeathed-answer-is-parked-where-nobody-asks`.

**How it showed.** Four of sixteen gateways were restarted while a wallet's line was silent. 28 of 37 charged answers then lay on two disks each, and every gateway said `answer_gone`.

**Cause.** A gateway that stopped left its rows to any other, which parked them on its own disk and its own heir's. A search asked only the first gateway's heirs, and those that had lately said that they had inherited.
It also said "gone" while a gateway that it had not asked was down, and put both copies in one region as often as chance had it.

**Fix.** [An answer is found by its name](../finding-parked-answers.md), and a search ends by asking everyone. Bequests are gone.

**Test.** `an_answer_is_found_on_any_disk_and_is_not_gone_while_a_gateway_is_away`, `second_copies_are_spread_over_the_gateways_of_other_regions`, the model in `rows/search/model.rs`, and the lost region in `troubled-disks-lose-parked-answers`.

**Cost.** While a gateway is down, a wallet waits for an answer that is really lost.
