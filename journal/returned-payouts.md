# One epoch for a returned payout

A voided or lapsed payout comes back as a refund ticket, and that names an epoch. The first scheme gives it the payout's own, or a later one once it has expired. Which of the two is decided by whoever asks first,
by notes in the store and by records in the ledger, and a wallet whose answer was lost can still lose the money. Generations of notes have one rule instead, [W12](../docs/spec/payouts.md).

Two tickets for one payout mint if the older can be filed below the other's floor. So the rule must give one epoch, and stay safe when the ledger has forgotten which.

| The payout | Its ticket names |
|---|---|
| Is first asked about while its generation lasts | The epoch before that, which the ledger records |
| Is first asked about later | The generation's last. That needs no record, so no cap on records can stop a crossing |
| Has no record, and the lists were lost | Its own, until [a later fix](bugs/late-wallet-loses-voided-voucher.md) bounded the doubt |

## The model

`ledger-core/src/payouts/returns/model.rs` runs the ledger's own rules through every order of a void, a switch, a backup, a loss of the lists, a resumption, questions whose entries commit late, and a gateway's copy.
It has a lifetime of 3 and 6 epochs, and takes under a second. With 4 and 8 it also held, and took a minute.

Seven mistakes were planted in those rules, one at a time, and with each the model mints:

- naming the present epoch;
- a lapse, a gateway's void or a gateway's copy that ignores the doubt;
- a copy that lacks the records of billing's voids;
- recording an epoch during the pause;
- doubting only the generation that is current at the resumption.

## Where this departs from the design

- **Doubt is by generation.** The design doubts every generation that began before the loss. One that had ended in the state that the ledger goes on from has all its records, so it keeps the rule, and its late wallets keep their money.
- **Nothing is told during the pause.** A restored ledger that has yet to hear its keepers is paused too. Giving the payout's own epoch then would make a second ticket with no list lost at all.
- **`payouts resume` checks the gateways.** The design left that to the manual. A gateway one epoch behind could file the second ticket below the first one's floor.

The first scheme's rule has a finer doubt, by position in the list, which spares a young generation. It relies on billing replaying every void. A void that billing forgot would here lapse into a later epoch and mint, so it was not reused.

The ledger refuses each scheme's questions for the other's generations, and the rule is never applied to a generation that began without it: an earlier restore may have forgotten a void whose ticket was spent.
