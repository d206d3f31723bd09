# `renew` spent a whole deposit on empty pages

**Found by** a tester, which is a model, on real processes: `renew-spends-a-deposit-on-pages` and `renew-never-crosses-many-deposits`.

**How it showed.** With 200 deposits, one `renew` paid $2.14 for 2,020 pages and exited 0. With 300, no `renew` ever crossed to a new key.

**Cause.** A page has room for about 186 lanes, and `renew` merged none. A deposit that did not fit still asked for a page, and `file_common` filed one whenever the last was stale,
whatever it was wanted for. The step that ends staleness came only once no page was wanted. A crossing also made a lane of each gate, and a page of up to 1,058 fees after each 16 spends.

**Fix.**

- Only the step that renews pages may file one that changes nothing. Deposits ask for a page only if some of them fit.
- Whatever tends the common purse merges its lanes, and a crossing waits while more than 16 are open.
- During such work a page waits until the spends have cost as much as it does, so pages at most double the cost.
- `renew` ends by checking its own work, and fails if a deposit is unlisted, a page is unpaid or money has not crossed.

Two more losses lay behind it. Past 1,024 deposits, pages dropped old ones whose gates the balance still needed, so that the next rotation stranded the rest. They now stay while needed.
And used gates are listed for a lifetime, at 12 bytes each, so 2,000 deposits overfilled a page at their second rotation. Such a page now has one bit for each.
At the other end, 200 deposits of 100 base fees each could not enter, since none could pay for a page of them all. A page now takes in as many as its richest lane can pay for.

**Tests.** `purses/model/upkeep.rs`, with up to 2,400 deposits and four rotations, and with balances of 4 to 120 base fees. Its first two tests failed before the fix.

**Cost.** A page that would pass 64 KiB has version 2, at which 0.4.0 stops. That release could not have filed it either. A crossing pays 2.5 more fees for each deposit, for merges.
`renew` now fails in a wallet that cannot pay for a page.

**What is left.** One page lists every deposit, so a wallet holds 2,400. `deposit-code` refuses more, and `renew` names any that were funded all the same. Those expire unless room comes first.
Dropping living deposits from the page was thought through and not built: another device would take such a one in again, and follow its whole history.

## Codes that were open at the limit

`deposit-code` counted only deposits, so up to 256 codes a day could be handed out just under the limit and funded later. It now counts unfunded codes too, so one wallet cannot pass it.
Another device's open codes cannot be known. So a page now goes by each deposit's real size, which is 15 bytes under $34 and not 17, and has room for 2,720 of those, or 2,550 under $4,398.
`pages_have_room_for_another_devices_codes_and_a_renewal_names_any_further_deposit` renews and crosses 2,656. Devices that together hold more open codes than that margin can still pass it.

Renewing an unlisted deposit where it lies was considered too. It could still not be spent, the words would lose it after a lifetime, and a rotation would end it.
