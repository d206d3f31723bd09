# A provider can alter the state in another copy's refund ticket

**Still open.** The threat model has described this since before 0.3.0. No fix was built: the two below failed on paper.

A sealed state is a sum, so a provider can add to it without reading it. A wallet believes only the very state that it sent. A copy that
catches up never saw that state, and takes any that opens.

- The amounts cannot be checked. A copy knows neither the reserve nor, if it is old, all that was sent to the ticket, so a smaller `left` looks like a dearer call.
- The state has no bits to spare for a tag, so one would have to go in the salt. Spends of 0.3.0 have random salts, and a provider could pass any altered
  state off as one of those. Nor would a refusal bring the money back, since only the provider can sign the true ticket.

`a_state_that_the_provider_has_altered_is_refused_in_another_copys_spend_too` shows it, and is expected to fail.
