# A download that breaks off after a rotation stays charged

Script: `rotation-charges-broken-download`, by a model.

**Cause.** A reply at one price was settled at a switch of generations (A8), or it would [keep its wallet from crossing](unsettled-downloads-hold-wallets-up.md). A nullifier has one refund ticket, so a later failure cannot lower that charge.

**Weighed, and not built.** A grace only moves the moment, and stalls the wallet's other calls meanwhile. Settling for the base fee would make each planned switch a known moment for free downloads.

**Fix.** A wallet [crosses in parts](../rooms.md), beside its open calls, and a switch settles no reply. The script also pays for another call during the download, and `rotation-charges-broken-tool` does the same with MCP tools and a holder.
