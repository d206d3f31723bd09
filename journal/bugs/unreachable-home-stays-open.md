# A home that no gateway could reach stayed open

Script: `unreachable-home-stays-open`. Found by a model that tested partitions.

**How it showed.** Calls for that home failed after 50 s, and `status` was healthy.

**Cause.** The ledger went only by what it heard from store nodes.

**Fix.** A gateway that reaches most spread shards tells the ledger each second of the homes that it cannot reach. The ledger closes one that most gateways have named for 10 s. Less than most would let one stolen gateway close every home, and wallets reach the others.

**Tests.** The script, in which no call fails now and the slowest takes 19 s, and `a_home_is_given_up_only_after_ten_unbroken_seconds_at_enough_gateways`.

**Cost.** A new request in the ledger's format 5, which older nodes are not sent.

It left [a home on full disks](full-home-stays-open.md) open, and let [one machine speak for its bundle](one-machine-closes-everyones-home.md).
