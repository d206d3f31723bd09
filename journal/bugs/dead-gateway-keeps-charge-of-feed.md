# A cut event stream at one price stayed charged

Script: `dead-gateway-keeps-charge-of-feed`. The model that fixed [downloads](dead-gateway-keeps-charge.md) left it open.

**How it showed.** The gateway was killed after the first event, and the call cost its whole $1.

**Cause.** Such a stream was settled first, since it may never end. So was every reply to a wallet that called directly through nginx, which drops trailers.

**Fix.** A wallet's stream is settled at its end, after ten minutes, or 30 s after the wallet has left, whichever comes first. The first attempt at this hung `relayed-answer-hangs-behind-balancer`.
That now ends because [a gateway that nobody can reach](../waybills.md#a-gateway-that-nobody-can-reach) refunds its calls. The settings for nginx pass a wallet's `TE` on, and the wallet looks its ticket up.

**Cost.** The provider gives away a stream that its gateway or backend breaks off in its first ten minutes.
