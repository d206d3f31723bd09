# A cut in prices made a session pay thousands of fees

A model found it while testing 0.4.0. Script: `price-cut-ends-session`.

**How it showed.** Notifications became free. The wallet paid 3,358 worthless instalments in half a minute, and the socket closed with 1008.

**Cause.** An instalment is worth what today's prices say, and the session wanted cover at those of its opening. It asked for the next as soon as one had come.

**Fix.** A session charges, and needs cover for, the lower of the two. After an instalment of less than half of what it expects, as while gateways' tables differ, it waits 5 s to ask again.

**Options.** The event `pay` could name the worth. But wallets of 0.4.0 would not heed it, and the wallet would have to consent to an amount that no table states.

**Cost.** The provider gives open sessions the cut too.

**Tests.** The script, and `a_session_follows_a_cut_in_prices_and_no_rise`.
