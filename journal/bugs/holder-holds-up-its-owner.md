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
- A holder's running call delays the owner's crossing until it ends, as the owner's own does. No new call can begin under the old key. Crossing first would use up the gate, and with one
  deposit an honest allowance could then never follow.
