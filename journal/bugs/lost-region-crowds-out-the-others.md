# A lost region crowded out the other regions' calls

Script: `lost-region-crowds-out-the-others`. First seen [at full size](../full-size-of-0.4.0.md), and a model that tested load then showed it on one machine.

**Cause.** Each spend for the lost home was verified, refused at once, and offered again twice a second at every relay. The overload that this caused was answered with plain 503s, which a wallet repeats for 30 s.

**Fix.**

- A gateway that has no link to a home's majority, or has yet to heed its closing, looks the ticket up and verifies nothing. It holds the spend for 2 s, as a newly silent home would, and serves it if the home comes back or closes meanwhile. That paces wallets of 0.4.0 too.
- A wallet whose offer is shed pauses for about half the time that it has waited, and at most 6 s. An outage is no overload, so it keeps its pace there, and a relay now says which of the two it has.
- The lab's callers use the wallet's own `Delivery`, where they restated it.

**The load was also harsher than wallets.** It put a refused lane straight back, so ever more new calls named the lost home. It now sets such a lane aside, as F17 has a wallet do. It is milder in two ways that remain: it gives a refused call up after 3 s, and sends no resumes for a shed offer.

| At 1,400 calls a second, 933 for living homes | Served, 6 to 12 s after the loss | Offered again | p99 after 20 s |
|---|--:|--:|--:|
| The product's fixes alone | 788, with none refused for overload | 40,875 | 2.3 s |
| And lanes set aside | 910 | 7,670 | 0.14 s |

**Not built.** A new field in the refusal, since a fixed message does as well. A slower queue for a closed home's spends, since the rush at the closing went away with the lanes.

The script held in three whole runs of three. It is still listed as open, since chance alone moves its count by much of its 5% of margin, and a busy host can fail its control.

**Tests.** The script, and `a_spend_that_is_shed_is_offered_less_and_less_often`.

**Cost.** A call can wait up to 6 s after an overload has ended. A false proof for a silent home gets 503, and not 400.
