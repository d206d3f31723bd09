# A ledger test failed one run in a hundred

`an_abandoned_restore_does_not_go_on_without_later_deposits_whatever_its_date` failed once in CI, after 131 s, with no output kept. Reading the code gave
four guesses, all about the end of the test, and all wrong. Running it 16 at a time gave 3 failures in 300, each at the first deposit:
the restored ledger waited, since two of its three keepers had "an empty, damaged or outdated disk".

Founding does not wait for the keepers. The test backed the ledger up and destroyed it within milliseconds, when one keeper alone had synced its first record.
With none the restore has nothing to lose, and with two it has a majority. One looks exactly like two lost disks, so the ledger is right to wait for the operator, and it says how to go on.

Every test that founds a ledger and at once takes a backup or a snapshot had the same race. The harness now waits until all three keepers have their record. No check changed, and 294 runs on a busy machine then passed.
