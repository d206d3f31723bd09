# Earlier figures for capacity

[The manual](../docs/capacity.md) had collected measurements of three builds, and now keeps one set. These are the others, all from before 0.3.0 was finished.
They are the only runs with 200 million records, and the only ones on a quiet machine.

The manual's floor of 50,000 records a second for a node comes from the 80,000 calls a second that three nodes served here.

## Method

All on a 32-core AMD EPYC virtual machine with ext4, with 12 shards a node. Ranges cover three runs.
"Busy" runs shared the machine with a load average of 40 to 100, which about doubles CPU times and
makes waits erratic. The guest's page cache was emptied where it says cold. The host's could not be.

```sh
cargo build --release -p quietmeter-disk --example capacity -p quietmeter-store --example call_cost
target/release/examples/capacity /tmp/records load 200000000     # 15 GB, 20 GB at the peak
target/release/examples/call_cost --rate 25000 --seconds 6       # three empty nodes
target/release/examples/call_cost --rate 25000 --seconds 6 --records /tmp/records
target/release/examples/call_cost --gateways 4 --batch 64 --flat-out 16 --seconds 6   # and with --records
target/release/examples/capacity /tmp/records live
target/release/examples/capacity /tmp/records seal
```

## Three nodes, empty and full

Real sockets, TLS and syncs, on a quiet machine, empty and full in turn. Full is 200 million live
records a node. CPU is for the three nodes and their clients together. No call was refused.

| Load | Figure | Empty | Full |
|---|---|---|---|
| 25,000 calls a second | Claim p50 | 4.4 to 4.6 ms | 4.7 ms |
| | Claim p99 | 23 to 26 ms | 19 to 24 ms |
| | Settling p99 | 34 to 40 ms | 46 to 61 ms |
| | CPU a call | 33 to 39 µs | 40 to 42 µs |
| 4,096 calls always under way | Calls a second | 80,200 to 82,000 | 79,900 to 84,000 |
| | Claim p99 | 63 to 87 ms | 53 to 83 ms |
| | CPU a call | 23 to 27 µs | 25 to 29 µs |

That table is from a build that served its peers before its gateways. With 100 million records, the next had a p99 of
12 to 13 ms for claims and 19 to 20 ms for settling at the first load, and the same within 2 ms when empty.

A full node was voting again 0.21 to 0.26 s after a restart, with a warm cache and nothing missed.

The second load does not fill a core on any node, because its calls mostly wait for their settling to
be sent. So the nodes' own ceiling is higher, and may differ more. Runs of 6 s are too short for a merge.

## What batches cost

Keeping [no order of arrival](../docs/spec/disk.md#no-order-of-arrival) was measured on an otherwise idle 32-core AMD EPYC virtual machine, in turn
with commit 881e660, which has no batches. Each run is the mean of four clusters at once, at one node's share of the full load:

```sh
target/release/examples/call_cost --rate 2500 --seconds 58
```

| µs a call, for three nodes and their clients | Run 1 | Run 2 | Run 3 | Run 4 | Median |
|---|---|---|---|---|---|
| Without batches | 73.9 | 84.8 | 84.1 | 88.9 | 84.4 |
| With batches | 81.7 | 85.9 | 93.4 | 79.5 | 83.8 |
| Of that, the threads that flush | 1.5 | 1.3 | 1.5 | 1.1 | 1.4 |

The machine's speed drifted by more than the difference. Taking the clients' unchanged threads as the yardstick, batches add 2.2 to 3.5 µs.
That is about 1% of a whole [paid call](../docs/performance.md) on a new connection, and 1.4 to 2.6% of the cheapest on a kept one. It errs high,
since without batches the first flush comes only after such a run. Claim p99 stayed within 0.2 ms.

In thin traffic each flush still rewrites the whole open batch, which is up to 0.5 MB/s of writes however few the calls.

## The storage engine alone, with 200 million live records (busy)

| What | Figure |
|---|---|
| Opening, cold | 0.8 s |
| Disk for a live record | 76.7 B |
| Memory for a live record | 3.57 B. The process held 785 MiB, and 1,191 MiB at the peak of loading |
| Look-up of a fresh key | 1.9 µs. One in 1,750 reads the disk |
| Look-up of a spent key, cold | 94 µs, p99 1.5 ms |
| Claim p99 at 25,000 calls a second | 17 to 18 ms, against 19 to 20 ms when empty |
| Calls a second, with no network | 214,000 to 227,000, against 418,000 to 483,000 when empty |
| Bytes written for a call, merges included | 500 to 1,180 |

## Sealed files, with 100 million records (busy)

| What | Figure |
|---|---|
| Disk for a record | 62.0 B, for reserves from $0.001 to $4 |
| Look-up, cold | One read of 20 kB: 134 µs, p99 1.0 ms |
| Sealing | 0.5 µs of CPU a record |
| Copying a file between two disks on one machine | 360 MiB/s |

Amounts are stored in as many bits as they need, so each doubling of prices adds about a quarter of
a byte. A file takes whole pages of 4 kB, and a smaller file shares less of its keys, so a shard with
under a few hundred thousand records in an epoch can pass 64 B a record.

## What the formulas of 0.4.0 rest on

These are of one node's 12 shards with 30 million live records, on a 32-core AMD EPYC virtual machine with ext4, in the development profile. Other work kept
its load above 100, so the sizes are exact and the times are on the high side. Ranges cover three runs. "Cold" is with the guest's page cache emptied.

```sh
cargo build -p quietmeter-disk --example capacity -p quietmeter-store --example call_cost
target/debug/examples/capacity /tmp/records load 30000000     # 2.3 GB
target/debug/examples/call_cost --rate 10000 --seconds 6      # three empty nodes, and then full ones:
target/debug/examples/call_cost --rate 10000 --seconds 6 --records /tmp/records
target/debug/examples/capacity /tmp/records live
target/debug/examples/capacity /tmp/records seal
```

| Three nodes with real sockets, TLS and syncs, at 9,200 to 9,700 calls a second | Empty | Full |
|---|---|---|
| Claim, p50 | 5.4 to 6.3 ms | 6.0 to 7.1 ms |
| Claim, p99 | 16 to 17 ms | 16 to 18 ms |
| Settling, p99 | 25 to 26 ms | 24 to 26 ms |
| CPU a call, for the nodes and their clients | 51 to 58 µs | 57 to 61 µs |
| From a restart to voting, with nothing missed | | 0.09 to 0.13 s |

| One node's files, with no network | Live records | Sealed records |
|---|---|---|
| Disk for a record | 76.7 B | 62.4 B |
| Memory for a record | 3.57 B | Next to none |
| Look-up of a spent key, cold | 45 µs, p99 0.12 ms | 94 µs, p99 1.0 ms, in one read of 17 kB |
| Look-up of a fresh key | 1.1 µs. One in 3,000 reads the disk | |
| Opening, cold | 0.3 s | |
| Bytes written for a call, merges included | 600 to 1,020 | |
| Calls a second at most, in two runs | 316,000, against 510,000 when empty | |
| Sealing | | 0.6 µs of CPU a record |
| Copying a file on one machine | | 400 MiB/s |

Amounts are stored in as many bits as they need, so each doubling of prices adds about a quarter of a byte. A shard with under a few hundred thousand records in an epoch
can pass 64 B a record. Keeping [no order of arrival](../docs/spec/disk.md#no-order-of-arrival) rewrites the newest records at each flush, which is up to 0.5 MB/s of writes however few the calls.

With five replicas the store's part of a call took 63 to 70 µs, against 46 to 51 with three, in three runs each of `call_cost --stores 5 --replicas 5 --rate 20000 --seconds 5`.

## The store's formulas in full

Disk decides the number of store nodes, since every spend is remembered for the lifetime of credit. A record is *live* for two epochs, with an index in memory. It is then *sealed* into a smaller file.

| Symbol | Meaning | Target | A million |
|---|---|---|---|
| R | Paid calls a second, averaged over an epoch | 250,000 | 1,000,000 |
| K | Replicas | 3 | 3 |
| N | Store nodes | 300 | 1,000 |
| E | Seconds in an epoch | 86,400 | 86,400 |
| L | Lifetime of credit, in epochs | 365 | 365 |
| n = R × K × E / N | Records that a node gains in an epoch | 216 million | 259 million |

| For each node | Formula | Target | A million |
|---|---|---|---|
| Sealed files | 62 B × n × (L + 1) | 4.9 TB | 5.9 TB |
| Live tables | 77 B × 2n, and 5 GB of room to merge | 38 GB | 45 GB |
| Memory | 3.6 B × 2n, and 0.5 GB for the last two batches and a merge | 2.1 GB | 2.4 GB |
| Disk writes | 1 kB × n / E, 4 kB for each sync, and up to 10 MB every 20 s for the open batch | 3 MB/s and the syncs | 3.5 MB/s |
| Network, in and out together | At most 2 × 1 kB × R / N | 1.7 MB/s | 2 MB/s |
| Sealing an epoch | 124 B × n at 64 MiB/s | 7 minutes | 8 minutes |
| One pass of scrubbing | All files at 16 MiB/s | 3.4 days | 4.1 days |
| Refilling an empty disk | All files at 7.5 MiB a round trip from each of two sources | 6 hours at 70 ms | 7 hours |

| For the cluster | Formula | Target | A million |
|---|---|---|---|
| Disk | 62 B × R × K × E × (L + 1) | 1.5 PB | 5.9 PB |
| Nodes, by disk | That, over four fifths of a node's disk | 230 of 8 TB | 920 of 8 TB |
| Nodes, by speed | Peak R × K / 50,000, as a floor | 15 | 60 |
| Traffic to, from and inside the store | 1 kB × R | 250 MB/s | 1 GB/s |

A shorter lifetime shrinks the disk in proportion: 30 epochs need 125 TB. Leave room for the shards of a dead node. Homes keep a second record for a few epochs, so with them double the live tables, memory, writes and traffic.
The journal has the measurements behind these constants.

Each replica keeps a page in 62 B and its length. Its price is a base fee for each 62 B, so a dollar of fees fills as much disk by pages as by calls.

`store.replicas = 5` outlasts two lost disks of a shard, and must be chosen before `found`. It takes 5/3 of the disk, and a third more of the store's CPU.
