# A thief behind a relay could keep its other users from crossing

No script. Found by a model that reviewed the rotation of keys.

**How it showed.** A gateway takes 500 spends a second of an ended generation from one address, and a relay is one address. A thief with the old key makes true proofs for nothing, and got nearly all of them.

**Cause.** A spend over the rate was refused at once. So the room went to whoever asked most often, and the relay's limit for each address held the thief back very little.

**Fix.** Such a spend now waits for room, for up to a second. It has not been judged meanwhile, so it keeps one of its address's 64 turns at the relay. One address can then make others wait an eighth of a second, and gets none of them refused.
A request that a relay does not wait for, such as one that is padded past 64 KiB, may not wait here either, so it gets only the room that is left over.
The rate is as before, and still counts only spends that were accepted.

**Considered and dropped.** Telling the relay which calls are rationed would show it who is crossing.

**What remains.** A thief with more than eight addresses gets some honest spends refused. To a relay he looks like a crowd, so no rule by address can stop that. Wallets try again. `a_thief_with_many_addresses_leaves_a_relays_other_users_room_to_cross` shows it.

**Test.** `a_thief_behind_a_relay_leaves_its_other_users_room_to_cross`, which was an expected failure. It now plays a thief with four addresses against an honest wallet, and fails if no spend may wait. It has not been run on real processes.

**Cost.** While that rate is used up, all of a relay's slow calls keep their turns for up to a second longer.
