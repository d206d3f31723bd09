# A dead gateway's download stayed charged

Script: `dead-gateway-keeps-charge-of-cut-answer`. The manual of 0.4.0 listed it as a limit on one page, and promised a refund on another. A model showed it on real processes.

**How it showed.** A gateway was killed a third of the way into a reply of $2. The app got a reset, and paid in full.

**Cause.** A reply with one price was settled before its first byte. Whole replies and a stream's last event were settled while they were still in the process.

**Fix.** A call is settled [once its answer has left the gateway](../settling-after-delivery.md), which also has the costs. Only a caller that takes no ticket after the body still pays first.
A reply with one price that its backend breaks off had the same loss, and now costs the base fee.

**Test.** `a_call_is_settled_only_once_its_answer_has_left_the_gateway`.
