# A ledger node with a new address never rejoined

Script: `ledger-address-change`, found by a model that tested the operator's tools.

**Cause.** Gateways and store nodes follow the list of ledger nodes in their settings. A ledger node read it once, and went on dialling the old address. Restarting it while another was out would have stopped the ledger.

**Fix.** It follows the same file, and dials the addresses that are there now.

**Test.** `links::a_node_with_a_new_address_is_found_there`.
