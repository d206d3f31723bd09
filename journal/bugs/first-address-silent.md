# A name whose first address was silent was never reached

Scripts: `first-address-silent` and `nodes-dial-first-address`. Found by the first independent check of 0.3.0 and by a reading of the code, both by models.

**How it showed.** With a name of two addresses, of which the first dropped every packet, a wallet never reached its relay, a relay its gateway, a gateway its backend, or a node the ledger.

**Cause.** Tokio tries a name's addresses one after another, and each caller's time limit ran out on the first.

**Fix.** All four use the new crate `dial`. It starts the next address after 250 ms, or at once on a refusal, and keeps the earlier tries going. IPv6 and IPv4 take turns.
`hyper-util` has such a race, but only between the two families, and round-robin DNS has the same fault within one.

**Test.** `a_silent_address_costs_its_head_start_and_a_slow_one_is_not_given_up`.

**Cost.** A peer that is over 250 ms away may see a second connection that closes at once.
