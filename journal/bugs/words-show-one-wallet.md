# `words` showed one wallet of several

A tester, which is a model, added a provider and ran `wallet words`. It printed the first wallet's, and said that they spend "all of the credit". Whoever wrote down only those would lose the others' money with the disk.

**Fix.** With several wallets it prints each one's words, under a line with its name and URL. `recover` takes that whole text, picks its own wallet's words, and names the others. So `words | recover` still works.
Deriving later wallets from the first one's words would have been neater, but leaves out every wallet that exists.

**Test.** `the_command_that_a_new_wallet_names_shows_its_own_words`.

**Cost.** None.
