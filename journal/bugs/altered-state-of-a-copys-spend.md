# A provider could alter the state in another copy's refund ticket

Found by the model that developed the wallet's repair before 0.3.0. It had [mended the same fault for a wallet's own spends](../wallet-damage.md#a-changed-state-behind-a-repeated-proof), and noted this case in the threat model.

## How it showed

A front that holds the refund key takes $0.50 off the sealed state in a refund ticket and signs it again. A backup that catches up believes it, spends the next
ticket, and half of its $1 is gone for every copy.

## Cause

A sealed state is a sum, so a provider can add to it without reading it. A wallet believes only the very state that it sent. A copy that
catches up never saw that state, and took any that opened.

## Fix

The salt vouches for the state. It has a random nonce, a keyed mark of the ticket and the nonce, and a keyed tag that also covers the state and the epoch.
A ticket whose salt has the mark and the wrong tag is refused, and the next look-up may get the true one from another gateway.

## Wrong guesses

- This was first given up on paper, in the belief that a provider could pass an altered state off as one of 0.3.0's, whose salts are random. It cannot. The pad
  depends on the salt, so under any other salt the state does not open. The mark need only be independent of the state.
- The amounts cannot be checked in its place. A copy does not know the reserve, so a smaller `left` looks like a dearer call.
- The tag is made from the state that the prover works out, not from the lanes' own figure. Were the two ever to differ, the wallet would refuse its own spend for good.

## Tests

`a_state_that_the_provider_has_altered_is_refused_in_another_copys_spend_too` now runs against a cluster, with the real key, in `quietmeter/tests/wallet/provider.rs`.
It fails without the check. `salts.rs` has a test of each field.

## Cost

The 64 bits have to do three jobs, and the circuit and the protocol are unchanged.

| Part | Bits | What is left |
|---|---|---|
| Nonce | 16 | Two proofs of one ticket with one state can draw the same salt. A wallet then proves again |
| Mark | 28 | One random salt of 0.3.0 in 270 million has it, and another copy then refuses that true ticket |
| Tag | 20 | One forgery in a million passes, and each that fails is reported |

A spend that 0.3.0 made has nothing that could be checked, and stays open to this until its lane is next spent.
