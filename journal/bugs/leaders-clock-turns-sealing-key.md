# The leader's clock alone turned the sealing key

A tester, which is a model, made the leader's steady clock jump an hour ahead, many times (`leaders-racing-clock-stops-all-relayed-calls`). Each jump turned the key, until relays and wallets refused it.

**Fix.** The leader turns a key only once a majority have held it for its period, each by its own clock. Nodes already tell each other a key's age when they copy it.
The ledger's agreed time was the first idea. But it stands still while keepers are awaited, and a key must be erased on time even then.

The pace of roots still goes by the leader's clock.

**Test.** `leaders-clock-turns-sealing-key`.

**Cost.** One round of questions an hour.
