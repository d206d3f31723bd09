# A power cut lost an answer that only the gateway's kernel had

**How it showed.** A direct wallet on a line of 256 kbit/s was getting 60 kB. Half a second in, its gateway's machine lost power. The answer was lost, and $2 stayed charged. A kill of the process lost nothing.

**Cause.** In HTTP/1.1 an answer counted as handed over once it was written. The kernel holds about 130 kB that are not acknowledged.

**Fix.** The settlement waits for the acknowledgement, and after 5 s without it the answer is [parked](../parking.md) first.

**Test.** `an_answer_that_only_the_gateways_kernel_has_is_not_charged_until_it_is_parked`.
