# Stored amounts pair one wallet's calls

Found by the project's own privacy checks, which a model wrote.

**Still open.** No fix has been built.

**How it shows.** A record keeps its charge and refund, and so its reserve, for the credit's lifetime. Whoever reads a store's disk can sort by them, and the calls of a wallet whose amounts few others have then lie side by side.

**What was weighed.**

- *Encrypting amounts under a gateway's key* hides nothing from the provider, who has that key.
- *Rounding* makes bills inexact.
- *Masking* the reserve and refund with spare bytes of the nullifier's keyed hash would work, since no server keeps the nullifier. But replicas compare and audit by the charge, so it would have to stay readable until
  all of them show the same totals, and sealing would keep only the total. It would also need a new generation that only new gateways serve, because an older one would sign a masked refund. A mistake in any of that
  mints money, so it should be modelled first.

**Test.** `nor_do_the_amounts_on_a_disk_pair_one_wallets_calls` is expected to fail.
