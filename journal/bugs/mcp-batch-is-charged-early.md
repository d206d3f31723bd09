# A batch on MCP's older transport was charged before its results

[An earlier fix](dead-listener-loses-tool-result.md) had left it. Test: `a_batch_is_charged_only_for_the_results_that_have_left`.

**How it showed.** A server accepted two tools in one batch and ended its stream. Both stayed charged. So they would if the stream's gateway had died.

**Cause.** The call's gateway awaited only a request that was one call.

**Fix.** It awaits each priced call, and takes the price of each lost result off the charge. One call is now just a batch of one. The gateways' messages are the same, so the stream's may be of 1e89b94a.

**Cost.** A batch's reserve is held until its last result. One that a server never answers holds it until its client leaves, or for ten minutes.
