# A paid answer could not be collected once its model was withdrawn

A tester, which is a model, found this in 0.5.0. The operator took a model off the price list during an outage. Each repeat then got a final 400, though its answer was charged and parked.

**Cause.** A request was priced before the wallet looked for an earlier try.

**Fix.** One that has no price collects first, and is refused only if there is nothing to collect.

**Test.** `withdrawn-model-strands-paid-answer`.

**Cost.** None.
