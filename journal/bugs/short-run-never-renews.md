# `wallet run` with a short command never renewed

A model that read the code suspected it, and a run showed it.

**How it showed.** Credit was past half of its lifetime, and `wallet run -- true` paid no renewal. Someone who only ran commands that make no paid call and end at once could let it expire.

**Cause.** After the command, the wallet asks whether upkeep is due at the last heads that it has. The proxy's first fetch had not ended by then, so those were the saved ones, of any age.

**Fix.** A process that has fetched no heads does so before it asks. `call` and `sign` have them already.

**Test.** `run_renews_ageing_credit_however_short_its_command_is`, which failed without the fix.

**Cost.** Such a command waits for one fetch of heads before it exits.
