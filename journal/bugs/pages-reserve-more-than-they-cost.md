# A page reserved more than it can cost

A page costs at most $0.01, but the wallet reserved and budgeted its uncapped price, which gateways of 0.4.0 asked. An altered gateway could charge that, and at a base fee of $0.005 `withdraw all` left $0.70.

**Fix.** Wallet and gateway use one function. Tests: `no_page_reserves_over_a_cent_while_the_base_fee_is_less` and the script `wallet-budgets-pages-above-their-cap`.
