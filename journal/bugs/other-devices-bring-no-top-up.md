# Another device's spending brought no top-up

A tester, which is a model, ran `serve` on one device and spent on another (`second-devices-calls-bring-no-top-up`). The next day's moment paid nothing.

**Cause.** The balance at midnight came from this device's history, which has the other's spending only after a catch-up, and then under that later date.

**Fix.** `serve` takes a `balance` once a day, and counts all that it finds. That alone was not enough, since it gives only an upper bound for other devices' purses. So if those could decide the day, it catches up in full. It looks at a random time between midnight and the moment. A look-up at the moment itself would show gateways a ticket of the payer's, and at midnight all wallets would come at once.

**Tests.** The script, and `other_devices_are_counted_once_a_day_and_no_later_than_the_moment`.

**Cost.** One `balance` a day, for a wallet with an automatic top-up. Another device's calls of that morning can bring a payment a day early.
