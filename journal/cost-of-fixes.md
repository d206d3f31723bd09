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

## The next 37 commits

These too were timed together: `ca9b4a6` (old) against `9000d68` (new), in turn, three times each with no warm-up run, on the same kind of machine.
The sealed loads are the two commands above. The others are:

```sh
quietmeter-lab bench --workload crates/lab/workloads/new-tls.toml --rate 4000 --duration 5s --json
taskset -c 8-31 quietmeter-lab bench --workload crates/lab/workloads/paced-new-tls.toml --rate 450 --duration 10s --json
taskset -c 4-7 quietmeter-lab wallet --cpus 0-3 --only stream,sequence target/release/quietmeter   # beside the line above
quietmeter-lab bench --workload per-call.toml --rate 4000 --duration 5s --json
```

`per-call.toml` is `sealed.toml` with `backend_http2 = false`, and `rpc_calls = [1, 1]` in place of `answer_tokens`. It ran on a copy of each lab binary
in whose built-in sample prices `/rpc` was changed to a `per-call` route at $0.001. Each figure is a median, with the range of all runs.

| Load | Commit | Server, µs a call | Relay, µs | p99, ms |
|---|---|---:|---:|---:|
| Short, sealed | Old | 922 (827 to 1,055) | 185 (161 to 196) | 21.0 (20.6 to 22.1) |
| | New | 1,000 (944 to 1,063) | 188 (175 to 189) | 21.6 (20.5 to 22.0) |
| The same, six more runs each | Old | 1,260 (1,122 to 1,611) | 232 (210 to 271) | 24.9 (21.9 to 26.6) |
| | New | 1,301 (977 to 1,707) | 244 (182 to 270) | 23.4 (21.2 to 48.4) |
| Short, direct | Old | 1,121 (1,086 to 1,256) | | 23.9 (23.3 to 27.3) |
| | New | 1,110 (1,062 to 1,278) | | 23.9 (23.8 to 28.2) |
| Chat, sealed | Old | 3,535 (3,231 to 3,940) | 4,009 (3,690 to 4,265) | 25.7 (24.7 to 25.7) |
| | New | 3,718 (3,338 to 3,784) | 4,147 (3,806 to 4,159) | 26.9 (24.4 to 27.0) |
| Chat, direct | Old | 6,850 (6,787 to 7,397) | | 24.7 (24.6 to 25.6) |
| | New | 7,191 (6,680 to 7,236) | | 24.6 (24.3 to 25.0) |
| `per-call` over HTTP/1.1, sealed | Old | 948 (895 to 958) | 174 (171 to 182) | 20.7 (20.2 to 21.1) |
| | New | 1,128 (1,076 to 1,244) | 196 (181 to 198) | 22.9 (22.4 to 23.8) |

| Through `wallet serve`, on four cores | Old | New |
|---|---:|---:|
| 320 short calls from eight apps: CPU for each, ms | 184 (180 to 194) | 193 (177 to 218) |
| Their rate, calls a second | 18.3 (17.5 to 18.7) | 17.6 (15.4 to 19.2) |
| 40 calls in turn to a backend that takes 400 ms: median wait for payment, ms | 5.7 (4.2 to 6.1) | 5.0 (3.9 to 5.5) |
| The longest of those waits, ms | 293 (276 to 310) | 291 (276 to 351) |

In every run of `bench`, `failed` and `wrong` were 0, and none was void. Cores were held back for 4.3, 1.4 and 1.2 s in the old runs, and for 11.8, 2.2 and 1.6 s in the new.
The first new run had the worst `per-call` figures for the server and p99, and the wallet's highest CPU.
The six further runs came later, on a fresh machine of that kind whose timings were slower and varied more. Cores were held back for 0.2 to 6.7 s in each, and longest in the one with a p99 of 48.4 ms.

The clearest cost is on the `per-call` route, where a call with a body now opens a new connection to the backend. Server CPU is 180 µs (19%) higher and p99 2.2 ms higher,
and neither range meets the old one. The relay's median there is 12% higher and outside the old range, though the ranges overlap.

The other medians of CPU, the wallet's included, are inside the old ranges. The server's is 8% higher for short sealed calls (3% in the further runs), 1% lower for direct ones, and 5% higher for both chats, as is the wallet's.
These runs cannot rule out a cost of that size. The p99 of sealed chat is above the old range in two new runs and below it in the third, and both medians miss the goal of 25.

Not timed: a backend that is far away or behind TLS, where each new connection also costs round trips and a handshake. Nor were the highest rate, overload, faults, memory, a processor with IFMA, or any one fix alone.

## From 9000d68 to 40e9f17

These 78 commits were timed together: `9000d68` (old) against `40e9f17` (new), in turn, four times each with no warm-up run, on the same kind of machine.
The commands are those above for `sealed.toml`, `new-tls.toml` and `paced.toml`. Each figure is a median, with the range of all runs.

| Load | Commit | Server, µs a call | Relay, µs | p99, ms |
|---|---|---:|---:|---:|
| Short, sealed | Old | 1,017 (880 to 1,082) | 181 (178 to 184) | 21.2 (20.5 to 21.9) |
| | New | 919 (887 to 1,210) | 174 (164 to 205) | 21.5 (20.7 to 22.3) |
| Short, direct | Old | 1,090 (1,080 to 1,183) | | 24.1 (23.9 to 24.3) |
| | New | 1,077 (981 to 1,181) | | 23.6 (23.2 to 24.1) |
| Chat, sealed | Old | 3,842 (3,411 to 4,075) | 3,962 (3,852 to 4,513) | 25.3 (23.9 to 26.4) |
| | New | 3,737 (3,177 to 4,284) | 3,926 (3,608 to 4,358) | 24.9 (24.1 to 26.4) |

In every run, `failed` and `wrong` were 0, and none was void. Cores were held back for 1.2, 0.7, 0.3 and 0.5 s in the old runs, and for 0.3, 3.6, 1.0 and 0.5 s in the new.

No new median is above its old range. Three are just below it, by too little to call a gain.
The second new run had the worst figures for short sealed calls, during which cores were held back for 2.9 s.
For chat, two new runs took about 4,280 µs of server CPU, 5% above the worst old run, with cores held back for under a second. The other two took under 3,200.
These runs cannot rule out a cost of several percent. Chat's p99 missed the goal of 25 in three old runs and one new one.

The ledger's part of server CPU is 10% to 14% higher in all three loads: under 2 µs for a short call, and 16 µs for chat.

Not timed: direct chat, the `per-call` route, the wallet, large uploads, distant nodes or backends, the highest rate, overload, faults, memory, a processor with IFMA, or any one fix alone.

## From 40e9f17 to 9035885

These 56 commits were timed together: `40e9f17` (old) against `9035885` (new), in turn, three times each with no warm-up run, on an otherwise idle machine with 32 virtual cores of an AMD EPYC (no IFMA).
The wallet ran after the short calls and beside no other load, so its figures do not compare with those above. Each figure is a median, with the range of all runs.

```sh
cargo build --release --locked -p quietmeter -p quietmeter-lab
target/release/quietmeter-lab bench --workload crates/lab/workloads/sealed.toml --rate 4000 --duration 5s --json
taskset -c 4-7 target/release/quietmeter-lab wallet --cpus 0-3 --only stream,sequence target/release/quietmeter
```

| Load | Commit | Server, µs a call | Relay, µs | p99, ms |
|---|---|---:|---:|---:|
| Short, sealed | Old | 1,209 (1,150 to 1,298) | 212 (205 to 213) | 21.6 (21.5 to 22.5) |
| | New | 1,201 (1,184 to 1,205) | 204 (203 to 210) | 21.5 (21.4 to 22.0) |

| Through `wallet serve`, on four cores | Old | New |
|---|---:|---:|
| 320 short calls from eight apps: CPU for each, ms | 187 (173 to 216) | 177 (161 to 223) |
| Their rate, calls a second | 18.1 (15.7 to 19.6) | 19.0 (15.3 to 21.5) |
| 40 calls in turn to a backend that takes 400 ms: median wait for payment, ms | 4.3 (4.1 to 5.6) | 5.1 (4.6 to 5.2) |
| The longest of those waits, ms | 363 (293 to 371) | 339 (268 to 346) |

In every run of `bench`, `failed` and `wrong` were 0, and none was void. Cores were held back for 0.10, 0.21 and 0.11 s in the old runs, and for 0.13, 0.25 and 0.12 s in the new.

Every new median is inside its old range but the relay's, which is under 1 µs below it, too little to call a gain.
The second new run had the wallet's highest CPU and lowest rate, 223 ms and 15.3 calls a second, both worse than any old run. The third old run had the worst figures for short sealed calls, and the longest wait.
The wallet's CPU varies by 25% among the old runs and by 39% among the new, so these runs cannot rule out a cost of 10% or more there, nor one of several percent for the server.

The server's figure for `40e9f17` was 919 µs in the section above and is 1,209 here, on another machine. Compare only within a section.

Not timed: chat, direct calls, the `per-call` route, the wallet's other scenes, repeated or dropped calls, jobs, large uploads, distant nodes or backends, the highest rate, overload, faults, memory, a processor with IFMA, or any one fix alone.

## From e28820b5 to 82bb6fd0

The first two commands above, in turn, three times each with no warm-up, on 32 virtual cores of an AMD EPYC on a shared host. No answer was wrong.

| Commit | Run | Short: server | Relay | p99 | Chat: server | Relay | p99 | Chats that failed | Held back, s |
|---|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Old | 1 | 1,900 | 167 | 22.8 | 4,269 | 4,115 | 23.3 | 0 | 0.3 |
| | 2 | 2,258 | 236 | 55.3 | 4,705 | 4,720 | 32.3 | 0 | 73 |
| | 3 | 1,986 | 175 | 31.4 | 3,880 | 4,120 | 24.4 | 0 | 4.5 |
| New | 1 | 1,997 | 187 | 24.4 | 8,033 | 9,572 | 659 | **1,844** | 193 |
| | 2 | 2,245 | 264 | 317, void | 5,796 | 5,862 | 440 | **543** | 617 |
| | 3 | 2,075 | 195 | 27.0 | 6,060 | 6,670 | 309 | **354** | 306 |

A short call's server CPU is inside the old range. **Chat was far worse in all three new runs, and calls failed.** The host held the cores back for minutes in just those runs, and the relay, whose forwarding did not change, rose as much as the gateway.
That points to the host. But three of three is unlikely to be chance, and the new code may cause that wait. So chat alone was run again, with dce34beb, whose code is the same:

| Commit | Server, µs | Relay, µs | p99, ms | Chats that failed | Held back, s |
|---|---|---|---|---|---|
| Old | 4,732, 3,622, 4,132 | 4,478, 3,977, 4,436 | 25.1, 23.8, 25.0 | 0, 0, 0 | 0.6, 0.2, 1.2 |
| New | 4,064, 4,778, 4,296 | 4,256, 4,540, 4,617 | 28.3, 27.6, 28.4 | 0, 0, 0 | 0.4, 0.7, 3.1 |

On a quiet host nothing failed, and the server's median is inside the old range. The p99 of chat is 3 ms higher in every run. Which fix costs that is not known.

## From e28820b5 to 43d10459

The same two commands and the same kind of machine, in turn. No call failed, no answer was wrong, and no run was void.

| Commit | Run | Short: server | Relay | p99 | Chat: server | Relay | p99 | Held back, s |
|---|---|---:|---:|---:|---:|---:|---:|---:|
| Old | 1 | 2,070 | 183 | 23.0 | 3,951 | 4,236 | 24.1 | 0.6 |
| | 2 | 2,039 | 175 | 22.8 | 3,595 | 3,797 | 23.3 | 0.3 |
| | 3 | 1,956 | 168 | 22.7 | 3,489 | 3,701 | 23.3 | 0.2 |
| New | 1 | 2,009 | 202 | 25.0 | 4,266 | 4,476 | 26.6 | 4.8 |
| | 2 | 1,976 | 197 | 24.3 | 5,047 | 4,920 | 28.0 | 0.7 |
| | 3 | 2,105 | 212 | 25.2 | 4,643 | 4,489 | 26.5 | 0.8 |

A short call's server CPU is inside the old range. By the medians, its relay's is 16% higher and its p99 2 ms. **A chat costs the servers 29% more** and the relay 18%, and its p99 is 3 ms higher.
None of those ranges meet. The fixes were timed only together. [Waybills](waybills.md) and the watching of a relay's line are the likeliest causes, and nothing was profiled.

## From e28820b5 to 69d0ef5b

The same two commands and the same kind of machine, in turn. No call failed, no answer was wrong, and no run was void.

| Commit | Run | Short: server | Relay | p99 | Chat: server | Relay | p99 | Held back, s |
|---|---|---:|---:|---:|---:|---:|---:|---:|
| Old | 1 | 1,777 | 155 | 23.8 | 4,220 | 4,123 | 24.3 | 0.2 |
| | 2 | 1,935 | 172 | 22.8 | 4,447 | 4,396 | 24.4 | 0.9 |
| | 3 | 1,943 | 166 | 22.4 | 3,512 | 3,836 | 22.7 | 0.3 |
| New | 1 | 1,800 | 182 | 24.4 | 4,408 | 4,384 | 27.6 | 0.4 |
| | 2 | 2,003 | 203 | 25.0 | 4,523 | 4,755 | 27.9 | 1.1 |
| | 3 | 1,920 | 196 | 24.3 | 3,985 | 4,417 | 28.2 | 0.8 |

Three costs show in every run, as they did in the section above: a short call's relay takes 18% more CPU, its p99 is 1.7 ms higher, and a chat's p99 is 3.6 ms higher.
The servers' medians are inside the old ranges, for chat too, so the 29% above did not repeat. A chat's relay takes 7% more, and its ranges just meet.
The wallet, direct calls, overload and faults were not timed.
