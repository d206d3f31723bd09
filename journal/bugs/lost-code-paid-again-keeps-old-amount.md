# A lost code that was paid again brought only its old amount

**Found by** a tester (a model), with `lost-code-paid-again-keeps-old-amount`. After `--forget-later-heads` a used code of $5 checked as `usable`, $20 was paid to it, and the wallet kept $5.

**Cause.** A code has one ticket, whose name does not depend on the amount. That ticket was spent, and the ledger had forgotten the code.

**Fix (D10).** A check refuses every unfunded code from before such a restore, so billing takes no new payment for one. Only its epoch dates a code, so the restore ends by beginning the next.
It does so once the store nodes and keepers have told it the lost ledger's epoch. The refusal is `expired`, which billing already handles by asking for a new code.

| Option that lost | Why |
|---|---|
| Let the wallet enter the difference | A second entry for one leaf needs another circuit, and would mint if it were wrong |
| Refuse deposits to those codes too | Billing's repeat of a lost deposit is the same request, and is the only way to bring it back |
| Have repeats say that they are repeats | Billing that follows the manual of 0.4.0 would be refused, and would refund deposits that were spent |
| Refuse checks until the epoch turns by itself | No sale for up to a day |

**Tests.** The script, and `lost_deposits::its_credit_is_unfunded_until_billing_repeats_it`.

**Cost.** Such a restore shortens all credit by up to one epoch, as `rotate --now` does, and customers with an unpaid code need a new one. The web wallet now shows a new code in each epoch, so that it never repeats a refused one.

**Left.** Billing that takes a second payment with no check, and has no record of the first, still funds such a code. `a_lost_code_that_is_paid_again_with_no_check_brings_the_new_amount` is expected to fail.

**Later** the cause went, with this fix and its tests: [the keepers hold the deposits](../keepers-hold-deposits.md).
