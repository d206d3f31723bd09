# An emptied wallet never asked about its unredeemed voucher

`emptied-wallet-loses-voucher` was found by a model that tested the wallet's fixes. [The fix for lost vouchers](voucher-lost.md) had missed its commonest case.

**How it showed.** After `withdraw all`, nobody redeemed the voucher. The owner ran `call`, `sign` and `balance` in the second half of the lifetime, was told to deposit, and lost all $20.

**Cause.** A call puts the look-up off until three quarters of the lifetime, and leaves it to the upkeep that follows. No upkeep follows a call that fails, and `balance` has none.
The model's test ran upkeep in every epoch, so it could not see this.

**Fix.** A call asks about a payout that can be voided before it fails for lack of money. So does everything that collects refunds, such as `balance` and `cancel`. These and `renew` ask even if the lane
has just failed, and the library's `upkeep` fails if it passed over such a lane.

**Test.** `every_command_brings_an_unredeemed_payout_back_to_an_emptied_wallet`. It also checks that a younger payout is not looked up.

**Cost.** The look-up names the customer, and may now be close to the other look-ups of `balance`.

**What remains.** A wallet that does not run at all in the second half of the lifetime still loses the money. [`balance` now gives those dates](early-wallet-loses-voucher.md).
