# The gateway's tests, run without their fixes

The fixes for backends' connections and for bills were made in two large steps, and several of their tests had only been seen to pass.

**Method.** Each fix was put behind an environment variable in a scratch tree, so that one build served for all. Each test then ran with its own fix off.

**Result.** Every test of those steps in `links.rs`, `outcomes.rs` and `stopped.rs` failed, as did those for sealed heads, the mask, a busy backend, a slow reader, the queue for large bodies and a relay's question.
Two failed by hanging, which is how their bugs showed: the refused long upload, and the spend on a route that has become free.
The two tests in `floods.rs`, and those for the queue of seals and for waiting refusals, were not run this way.

**What it caught.** A newer test, `a_request_that_is_read_after_half_a_close_is_not_missed`, passed without its rule, since loopback acknowledges at once. It now delays the acknowledgement.

**Two lost cases.** `selling.rs` had dropped an invalid report and a missing one on a request that fixes no units, when such answers began to be withheld. They are back, and still cost the base fee.
