# A stale spend was told that its ticket was unspent, after a later proof had spent it

Found by a model that tested the core.

**How it showed.** A signed spend never arrived, and `wallet cancel` spent its ticket in the next epoch. A retry of the first got the refund ticket while its root was fresh, and `stale_root` after that.

**Cause.** Before a final refusal, the gateway searched only the spend's own epoch and the one before.

**Fix.** It then searches the epochs since. That is a second search, since one of all those epochs would count as wide, and be rationed, for every spend that is just too old.

**Test.** The end of `an_epoch_is_taken_for_two_epochs_and_old_floors_only_to_renew`.

**Cost.** One more look-up for a refused spend of an earlier epoch. One that is over three epochs old may get `rate_limited` first.
