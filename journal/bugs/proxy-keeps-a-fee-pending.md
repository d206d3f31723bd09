# A running proxy kept a lost renewal's fee pending

**Found by** a model, when `after_init_no_gateway_hears_from_the_wallet_even_when_its_relay_is_dead` waited in vain for `pending` to reach 0, on a busy machine.

**Cause,** by reading that run's log. The relay was killed while a renewal was on its way. That spend could still arrive, so its fee stayed pending until the lane was next needed, and `cancel` cannot reach a running proxy's lanes.

**Fix.** A proxy cancels its own built-in calls that have not arrived after 30 s.

**Test.** `a_proxy_leaves_no_fee_pending_of_a_renewal_that_never_arrived`.

**Cost.** That fee is paid, where it might have been saved.
