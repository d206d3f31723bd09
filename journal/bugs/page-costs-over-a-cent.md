# A page cost over a cent unasked

**Found by** the model that put dear pages off, as what that fix left.

**How it showed.** After a rise of the base fee to $0.0099 that nobody accepted, a page that credit depended on cost $0.10 to $10.

**Cause.** The wallet's limit is on the base fee, and a page cost 10 to 1,059 of those. It cannot refuse the page, or the credit expires.

**Fix.** A page's price is at most $0.01, or one base fee if that is more. The largest page then still pays nine times what it does at the sample's prices.

**Test.** `no_page_costs_over_a_cent_while_the_base_fee_does_not`, and `dear-page-is-paid-unasked`.

**Cost.** A provider with a base fee over $0.00001 earns less for large pages.

**What is left.** The wallet still reserves the old price, since a gateway of 0.4.0 refuses less, and credit would expire over that. So such a gateway, or an altered one, can still charge it.
For the same reason `withdraw all` keeps eight pages at the old price, which is $0.70 at a base fee of $0.005: `wallet-budgets-pages-above-their-cap`. With less, such a gateway would refuse the pages that a voucher depends on.
