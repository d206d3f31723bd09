# Headers that were too long looked like an outage

Found by a model in the first independent check of 0.3.0.

**How it showed.** With a header of 17 kB, a relayed call was sent again for 30 s, blamed the network, and left its reserve pending.

**Cause.** A string over 16 KiB fails while the gateway opens the seal, so the refusal is not sealed, and a wallet cannot believe it.

**Fix.** The wallet refuses such a path or headers before it makes a spend. Only the headers that it would send count, so a browser's long cookie does no harm.

**Test.** `a_head_that_no_gateway_takes_is_refused_before_it_is_paid_for` failed before the fix. The fix costs nothing.
