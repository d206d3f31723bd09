# The audit's days counted voided payouts

A tester, which is a model, had a payout of $12.50 voided and made again (`audits-day-counts-voided-payouts`). The total was right, and the day's line said $25 of $20.

**Cause.** The store knows each payout's day, and the ledger knew voids only as a sum for each generation.

**Fix.** Each day has a figure `returned`, and the days less those come to the total. The ledger notes the epoch of each void. A lapse counts in the epoch that ended its generation.
Taking a void off its payout's own day would change a day that finance has booked, and a voucher does not show its day.

The dates are a note beside the state, which no rule reads, so they need no new format. Voids that 0.5.0 made, or that a restore took from the keepers, have none, and count on the generation's first day of payouts.

**Tests.** `a_void_counts_on_its_own_day_and_one_with_no_date_on_the_first_of_payouts`. Every test of payouts now also adds up the days.

**Cost.** Two more questions in an audit.
