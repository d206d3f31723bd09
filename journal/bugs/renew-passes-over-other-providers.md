# `renew` passed over every provider but one

A model found this by following the manual as a new user. It was never released.

## How it showed

The manual says to run `wallet renew` every six months. With a second provider from `wallet add`, that printed "base fees paid: 10" and exited 0, and `spending` showed that only the default wallet had paid.
`balance` showed that wallet's date of expiry, with no word of the other. So a user who did all that was asked would have lost the other provider's credit after a year.

The hint after `init` and `add` had the same fault. It said to write down the words from `quietmeter wallet words`, and to run `topup 5`, with no `--dir`, and for the top-up no `--provider`.
For a user with a wallet in the default place, that shows the wrong backup and pays the wrong provider.

## Cause

`--provider` was added to every command at once, and where it was left out it meant the default wallet. That suits a command that asks for something. It does not suit one whose success says that nothing is left to do.

## Fix

`renew` takes each wallet in turn, goes on after one that fails, and then fails with their names. `balance` names the wallets that it does not show. The hint has the whole command.

Having `renew` refuse to run without `--provider` lost: a user with three providers must then remember all three.

## Tests

`renew_reaches_every_provider_also_after_one_that_fails`, and `the_command_that_a_new_wallet_names_shows_its_own_words`, which gives the hint to a shell. Both fail with the earlier binary.
