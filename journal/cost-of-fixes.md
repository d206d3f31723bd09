# What the fixes since 0.3.0 cost a call

Many fixes since 0.3.0 touch the path of a call. They were timed together and not one by one: `8ac8555` (old) against `2f31df0` (new),
in turn, four times each after one warm-up.

```sh
cargo build --release --locked -p quietmeter -p quietmeter-lab
target/release/quietmeter-lab bench --workload crates/lab/workloads/sealed.toml --rate 4000 --duration 5s --json   # short calls
target/release/quietmeter-lab bench --workload crates/lab/workloads/paced.toml --rate 450 --duration 10s --json    # paced chat
```

The machine was otherwise idle, with 32 virtual cores of an AMD EPYC (Zen 3, no IFMA) on a shared host. *Held back* is how long its cores
waited for the host in all, over both commands of a run. Server and relay figures are µs of CPU a call, and p99 is of the first byte's overhead, in ms.

| Commit | Run | Short: server | Relay | p99 | Chat: server | Relay | p99 | Held back, s |
|---|---|---:|---:|---:|---:|---:|---:|---:|
| Old | 1 | 1,040 | 189.3 | 21.2 | 3,444 | 4,077 | 25.6 | 0.4 |
| | 2 | 1,010 | 180.3 | 21.0 | 3,527 | 4,107 | 26.1 | 0.9 |
| | 3 | 1,000 | 181.9 | 21.2 | 3,371 | 4,044 | 25.7 | 1.1 |
| | 4 | 961 | 179.0 | 21.0 | 3,729 | 4,436 | 27.3 | 11.0 |
| | **Median** | **1,005** | **181.1** | **21.1** | **3,486** | **4,092** | **25.9** | |
| New | 1 | 803 | 161.0 | 21.0 | 3,444 | 3,953 | 25.2 | 0.7 |
| | 2 | 1,026 | 190.6 | 67.6 | 3,567 | 4,044 | 26.4 | 8.3 |
| | 3 | 1,023 | 187.2 | 21.5 | 3,560 | 3,850 | 24.7 | 0.6 |
| | 4 | 1,344 | 219.1 | 31.4 | 3,822 | 4,222 | 25.7 | 30.2 |
| | **Median** | **1,024** | **188.9** | **26.5** | **3,563** | **3,998** | **25.5** | |

In every run of both loads, `failed` and `wrong` were 0, and none was void. The wallet's CPU and wait were not measured.

The new medians of server CPU (2% higher for both loads) and of the relay's for short calls (4% higher) are inside the old range, though single
new runs fall well outside it on both sides. The p99 of short calls is outside it, at 26.5 ms against 21.0 to 21.2, and over the goal of 25: the two slow runs
are the two new ones in which the host held cores back, but four runs cannot rule out the fixes as the cause. For chat, the relay's CPU and the p99
are just below the old range, by too little to call a gain.
