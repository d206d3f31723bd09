# Each `balance` asks for the same page

**Found by** a tester, which is a model. **Not fixed.**

**How it shows.** Each `balance` asks for the next common page and the same unspent tickets. A later deposit or payout files that page, so the provider can tie those requests to a customer.

**Why no rule of the wallet mends it.** A restored snapshot is the same as the original, bit for bit. If `balance` spends nothing, a copy that goes on from the state before it leaves its first trace under the same names as one that goes on from the state after it.
So an exact `balance` must ask about those names each time, and the store answers only to whole names. These ways round were argued through, and none was built.

| Way | Where it fails |
|---|---|
| Ask only if another device is known | A snapshot knows of none, and would show too much and call it current |
| Ask for the tickets and not the page | They are as lasting a name, and a payout spends one of them |
| Spend what was shown | `balance` would cost 20 base fees or more, and an empty wallet could not run it |
| Ask for all names with a prefix | One that is shared by many wallets has millions of records |
| Private retrieval | It would work. It is a new protocol, in which a store node reads all of a shard for each question |

The web wallet shows the figure that it knows after each call, and asks nothing then.

**Test.** `two_checks_ask_for_no_page_twice` is the expected failure.
