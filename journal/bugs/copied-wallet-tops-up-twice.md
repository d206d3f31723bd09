# A wallet and its copy each topped up

A tester, which is a model, copied a wallet's directory, as for a second container (`copied-wallet-tops-up-twice`). Both paid $5 at the same random moment, under a cap of $5 a month.

**Cause.** The month's count is in a local file, and a payment's nonce followed from its code, which each copy drew for itself.

**Fix.** An automatic payment's nonce follows from the wallet's secret, the month, and how much the month has had before it. The token takes a nonce once, so copies and devices pay each place of the month once between them. Nobody without the secret can link two of them, or one to a deposit.
A copy that is told `used` counts that place as spent. It waits ten minutes for the other's deposit, and tries the next place only if none has come that day. So an old snapshot catches up on its first low day.

A count on the wallet's encrypted pages was the other option. Two copies could both read it before either writes, and writing it beside a payment would link the page to the payer.
Devices with different accounts or amounts still have caps of their own, since a nonce belongs to one account.

**Tests.** The script, and `copies_sign_the_same_places_of_a_month_whatever_their_codes`.

**Cost.** A place that one copy has signed and never paid can be counted by both.
