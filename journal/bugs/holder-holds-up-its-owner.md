# A hostile holder could hold up its owner, and can still keep the rest

**Found by** a model that read the journal's list of what allowances had left. It had no test, and was not run on real processes, since it needs an altered wallet.

**How it showed.** In the model, a holder's page with a later version byte failed every visit. The owner could then neither finish `renew` nor cross, until it wrote the allowance off by hand.
By reading, a holder's payout did the same to `take-back`: it looked like a call that never ends.

**Cause.** Both were excused, as what an honest holder might do.

**Fix.** Both now count as altering the allowance (L6). In return, later releases must keep an allowance's pages in their first version.

**Test.** `a_page_of_a_later_version_holds_up_neither_the_owners_renewal_nor_its_crossing`. The payout has none.

**Not fixed.** Both of these were argued through, and neither was built.

- A thief can move the rest under a key of its own, or withdraw it. A proof does not show whose key the next note is under. A mark on granted notes would have to be inherited and proved
  in every spend, which is a new scheme, and would stop only the payout: the thief can still spend everything on calls at once. The loss is at most the allowance.
  `an_allowance_that_a_thief_has_put_under_another_key_is_taken_back` is the expected failure.
- A holder's running call delays `take-back` until it ends. Its expected failure is `a_holders_running_call_does_not_hold_up_taking_back`. It held up the owner's crossing too, until money could [cross in parts](../rooms.md).

## Why no wallet can win the race for the rest

A holder must be able to pay while its owner is away, and the provider must not be able to tell its spends from anyone else's. So whoever has the file can spend the whole allowance before `take-back`, with an unaltered wallet. No design lowers that bound.
What an altered wallet adds is to keep the money for later. Each way to stop that was followed to where it fails.

| Way | Where it fails |
|---|---|
| The owner finds the hidden note | Its nullifier comes from a secret that only the thief has. The store holds a commitment, and if that could be opened without the secret, the provider could follow every wallet |
| The provider refuses the hidden note | It would have to tell which notes descend from a grant, which is the link that promise 5 forbids |
| Each spend proves that its allowance is on no list of ended ones | Every note would need an inherited tag, every spend a proof of absence, and every gateway a current list. That is a new scheme, and the notes of 0.4.0 would be free of it |
| Each spend proves that the next note is under the same key | It needs a hash and the memo's encryption inside the proof, which notes leave out in order to take milliseconds. The thief could still send to a lane of its own |
| The owner hands out the allowance in small parts | The thief gets each part while the owner suspects nothing, and honest holders stop whenever the owner is away |

None was built. A capped token has none of these limits, since its holder never has a note.
