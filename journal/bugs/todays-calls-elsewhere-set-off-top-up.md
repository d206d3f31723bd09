# Another device's calls bring a top-up on the same day

`todays-calls-elsewhere-set-off-top-up` was found by a tester, which was a model.

**How it shows.** A day begins above `--below`, a second device spends it below, and `serve` pays on that same day. The payment's time is still random, but its day depends on that day's calls.

**Cause.** The [daily count of other devices](other-devices-bring-no-top-up.md) finds a sum with no dates, and all of it counts as spent before midnight.

**It is open.** A count at midnight would bring all wallets to the gateways at once. Counting only what was found before midnight would pay a day late, and with no count at all the wallet runs dry. Of these the late payment is the one to try, with a count late in the evening.
