# What ending the losses costs a call

A gateway now keeps each answer in a [row](rows.md) and passes events on from a [table](table-of-streams.md). The wallet [resumes answers](wallet-resume.md)
and [pays once](paying-once.md). All of that is on the path of a call, so 83 commits were timed together: 0.3.1, which is `8909c446` (old), against `bcf4d138` (new).

**A short sealed call took 18% more server CPU and 10% more of the relay's, and a wallet's call took 7% more.** For each of these, every new run was above every old one.
Chat varied too much to tell. No call failed or was wrong, and no run was void.

## Method

The two commits took turns, old first, three times each with no warm-up run. Each was loaded by its own lab, and the new one gives each call a token, as its wallet does.
The machine was otherwise idle, with 32 virtual cores of an AMD EPYC (no IFMA) on a shared host. Over each run of two minutes, the host held cores back for
0.3, 0.2 and 0.4 s in the old runs, and for 0.7, 0.3 and 0.7 s in the new.

```sh
cargo build --release --locked -p quietmeter -p quietmeter-lab
target/release/quietmeter-lab bench --workload crates/lab/workloads/sealed.toml --rate 4000 --duration 5s --json   # short calls
target/release/quietmeter-lab bench --workload crates/lab/workloads/paced.toml --rate 450 --duration 10s --json    # paced chat
```

Then a real wallet with $20 ran `serve` on four cores, and paid through the relay of `quietmeter dev --gateways 1` on others, with no TLS and no further deposits.
A Python client sent prompts of about 1 kB for answers of 186 tokens. Eight threads made 40 calls to warm up, and 200 that were timed. After 2 s came 20 lone calls,
0.3 s apart, each timed until its answer was whole. Afterwards the text and usage of all 265 answers were compared with the backend's own answers to the same requests.
`quietmeter-lab wallet` checks only a reply's status, so it was not used, and these figures do not compare with [earlier ones](cost-of-fixes.md).

## Figures

CPU is in µs a call, and *server* is the sum of the three roles before it. p50 and p99 are of the first byte's overhead, in ms.

| Short calls | Run | Gateway | Store | Ledger | Server | Relay | p50 | p99 | Ticket p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Old | 1 | 831 | 62.4 | 15.2 | 909 | 177 | 13.4 | 21.4 | 11.2 |
| | 2 | 816 | 68.2 | 13.7 | 898 | 178 | 13.6 | 20.9 | 11.6 |
| | 3 | 902 | 69.2 | 14.1 | 986 | 181 | 13.7 | 21.6 | 11.8 |
| New | 1 | 1,125 | 78.8 | 16.4 | 1,220 | 196 | 14.7 | 21.8 | 11.6 |
| | 2 | 983 | 76.9 | 16.5 | 1,077 | 197 | 14.1 | 21.9 | 12.1 |
| | 3 | 944 | 74.3 | 15.7 | 1,034 | 189 | 14.1 | 21.2 | 11.6 |
| **Change of median** | | +18% | +13% | +16% | +18% | +10% | +0.5 | +0.4 | 0 |

| Paced chat | Run | Gateway | Store | Ledger | Server | Relay | p50 | p99 | Event delay p99 | Ticket p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Old | 1 | 3,267 | 301 | 140 | 3,708 | 4,137 | 16.8 | 25.2 | 53.5 | 75.3 |
| | 2 | 3,016 | 301 | 126 | 3,443 | 3,857 | 16.5 | 25.2 | 53.5 | 74.2 |
| | 3 | 3,182 | 304 | 145 | 3,631 | 3,981 | 17.3 | 25.5 | 53.8 | 74.8 |
| New | 1 | 3,763 | 356 | 155 | 4,274 | 4,158 | 15.4 | 28.8 | 53.5 | 75.8 |
| | 2 | 2,748 | 275 | 139 | 3,162 | 3,764 | 15.9 | 25.7 | 52.7 | 74.8 |
| | 3 | 3,368 | 326 | 151 | 3,846 | 4,255 | 16.9 | 24.8 | 52.7 | 73.7 |
| **Change of median** | | +6% | +8% | +8% | +6% | +4% | -0.9 | +0.5 | -0.8 | 0 |

| Wallet | Run | Calls a second | CPU for each, ms | A lone call, ms: least | Median | Longest |
|---|---|--:|--:|--:|--:|--:|
| Old | 1 | 21.4 | 156 | 10.2 | 12.0 | 15.5 |
| | 2 | 21.9 | 157 | 10.8 | 12.3 | 16.2 |
| | 3 | 21.9 | 154 | 9.5 | 10.9 | 15.3 |
| New | 1 | 20.5 | 165 | 11.1 | 13.2 | 15.4 |
| | 2 | 20.2 | 167 | 11.1 | 14.3 | 15.8 |
| | 3 | 19.0 | 178 | 10.1 | 11.7 | 14.8 |
| **Change of median** | | -8% | +7% | +0.9 | +1.2 | -0.1 |

Chat's cheapest and dearest runs were both new, so the saving that [the table](table-of-streams.md) showed at 150 calls a second is not confirmed here.
Its p99 missed the goal of 25 ms in all three old runs and in two new ones.

## Likely causes

Nothing was profiled, so these are guesses.

- **Some of the rise may be the machine's.** The relay changed little, and a call does not touch the ledger, yet they rose by 10% and 16%. One commit's runs have
  [differed by more than 18%](cost-of-fixes.md) before. Taken as a multiple of the relay's CPU in the same run, the gateway's median for short calls rose by 7%.
- **Rows are the first suspect in the gateway.** A short call now copies its answer into a row that stays for 30 s. This load ends before any row goes, so each took fresh
  memory, and none was wiped or freed. Against that guess, rows [cost a short call nothing](table-of-streams.md) at 1,200 a second on another machine.
- **The wallet's 11 ms are not explained.** Proving is most of its CPU, and the prover's arithmetic did not change. What did change is the entry for each call in its state,
  the code that follows an answer, and the [crates through which it reaches the prover](a-seam-for-schemes.md).

The next step is a minute of short calls on the new build, with and without tokens, and `quietmeter-lab micro --only verify,prove` on both builds.

Not timed: memory, an answer that is resumed, direct calls, several gateways, the highest rate, overload, faults, a processor with IFMA, or any one change alone.
