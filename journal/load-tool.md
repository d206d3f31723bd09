# Getting the load tool out of its own figures

Waits count from when a call was due, so whatever the tool is late by lands in the servers' p99. At full size that was 11 ms, two of
24 machines were void, and on one machine the tool collapsed before it could offer twice the peak.

Unless stated, the figures are from a Zen 5 machine shared with heavy builds, against a local cluster whose backend waits 150 ms
in place of a round trip. The only idle machine that we had was a Zen 3 without IFMA.

## Where the lag came from

| Suspect | Finding |
|---|---|
| Tokio's timers | They tick in whole milliseconds and round up, so a calm run was 2 ms late. A `timerfd` replaced them |
| Forging and checking on the thread that kept time | They delayed both the next send and the reading of first bytes. The lag was also taken before forging, so it was understated |
| The table of descriptors | In a process with threads, `socket` blocked for 13 to 30 ms at each doubling from 256 to 16,384. One early `dup` to a high number removed every stall. Servers now make that `dup` too |
| Pool churn | Connections were dropped after 5 s idle, so each burst opened new ones. They now last 60 s. At full size 2,052 of 9.7 million calls opened one |
| Long-running threads | A thread that wakes and finds no core free waits for a whole time slice. See below |
| Root changes, tiles | Not seen in any profile, and not changed |

Each worker now makes calls ready 100 ms ahead and checks them afterwards, in batches that fill the vector lanes. A second thread only
sends and reads. The logic of a call did not move: it awaits that thread as it used to await its socket.

| Four cores, in turn | µs of CPU a call | Lag at p99, ms |
|---|---|---|
| Before, 5,200 a second | 263, 230, 255 | 297, 406, 30 |
| After | 171, 186, 173 | 6.4, 5.9, 2.6 |
| After, 10,400 a second, with calmer neighbours | 144, 146, 149 | 1.8, 1.3, 0.8 |
| Zen 3, before, 10,400 a second | | 264, 1,221, and one run stopped after 30 s |
| Zen 3, after | 254, 260, 249 | 35, 21, 121 |

Without IFMA batches save little and the second thread costs, so the tool is no cheaper there. At 5,200 a second a whole run took
17.2 to 19.3 s of CPU against 15.9 to 18.7 before, and lag was 3.3 to 3.9 ms against 2.5 to 3.8. At 10,400, with three workers, it
was 3.6 to 3.9 ms on five cores and 0.8 to 1.0 on six. Three workers and two prover threads can fill five cores, so the prover now has one.
That is unconfirmed: the repeat ran on a host that withheld CPU time, and gave 4.1 to 8.0 ms on five cores. A higher priority for the
sending threads showed no gain in three noisy runs. The idle scheduling class for workers was not tried, since it would starve them on a full machine.

At full size, before the prover's change, the merged lag was 5.1 ms, and 1.7 to 5.2 in five regions. The sixth had a stricken gateway, a void
machine and 22 ms. The hosts withheld half a core from the mean load machine. So 1 ms is reached on one machine, and not there.

## The collapse was the gateway's

We first blamed ports and descriptors, and capped the sockets. Then, at 20,000 calls a second, first bytes came in 35 ms and yet all 9,400
sockets were taken, where 600 should do. We suspected a leak in our pool. But a ticket follows its reply as a trailer, and nothing timed it: it came
600 ms later. Tokio lets a task poll 128 times a turn, a saturated I/O thread admitted more calls in a turn than its signer could finish, and
the backlog grew until connections ran out. With that budget lifted, tickets took 70 and 145 ms and the excess was refused. The report now gives the ticket's wait.

On eight cores that also ran the servers, three runs offered 26,000 a second with a lag of 7 to 11 ms, and 11,500 to 13,200 were served. About one
percent found no socket. `--of-peak 2` served 145% of a peak of 10,193. Two earlier runs beside heavier builds had lags of 14 and 32 ms.
On eight Zen 3 cores, 14,000 a second was void each time.

## New TLS connections

| Change | Why |
|---|---|
| The gateway closes first | The end that closes first loses the port for a minute, and past half of the range each `connect` searches it all |
| A name is looked up once | Each connection called `getaddrinfo` on another thread. Loopback has no names, so no local profile showed it, and its gain is unmeasured |
| No P-384 key | The default list of groups made one for each hello, which the gateway never used |
| Signatures checked in one handshake of 64 | 690, 670 and 746 µs a call became 633, 524 and 593, in turn at 3,000 a second |

With 204 store nodes on eight cores, 3,000 a second were served for 20 s with no failure, twice, at a p99 of 82 and 89 ms. At 8,000 on a Zen 3 whose host withheld CPU time,
91 to 95% were served, but all three runs were void. At full size, before the second and fourth changes, 6,250 a second on six cores was void too.

## Set-up

72 streams of 1,024 deposits, at the ledger's 19,000 a second, take 3.9 s a batch, and a client gives an attempt 4 s. We take that to be why one
stream starved, and did not reproduce it. Batches now shrink until they take a second. The next full-size run funded 600,000 wallets with no failure.

To spare later runs the funding, lanes could be derived from a seed with no deposit behind them, but then charges would not rest on deposits.
So a run saves its real lanes. The file is deleted when it is read, so that a run that dies cannot make the next one offer spent tickets.

## A figure that misled

Each machine divided the whole cluster's CPU time by its own calls. Withholding the figure from any run with `--start-at` would not catch a
merge that lacks a machine. So the bench reads the gateways' count of calls, and gives no cost for a call unless its own count matches.

## Chat at a real pace

`chat.toml` has a token every 10 ms for at most 3 s, and cost 930 calls a core-second. Chat as models really pace it gave 400, since a gateway that
gathers events for 50 ms finds one or two and not five. So `paced.toml` draws a pace of 15 to 100 ms and a length of 2 to 30 s. This section and the
next were checked only on a machine with several times more runnable threads than cores, so they give counts and no timings.

| Question | Chosen | Turned down |
|---|---|---|
| How to give a stream's length | As a time, from which the tokens follow | A range of tokens beside a range of paces. Its corners last from 0.3 s to over 3 minutes |
| How 0.2.0 gets the same work | Its lab knows one pace for each kind, so the twin has eight kinds. A test holds their means within 2% | Eight kinds for both, which would tie every later workload to the old format |
| When to begin measuring | After the longest call | After the shorter of that and the run, as before. A trial of 2 s then began with a third of its streams open, and set their CPU time against all its calls |
| An event's delay | The backend writes the time into `created`, and the caller stamps each piece | The time past the event's schedule, which counts a late backend. A comment line or a new field, which changes what the gateway parses |
| Clocks of two machines | The time beyond the stream's quickest event | Trusting the clocks. The cost is that a delay which every event of a stream shares is not seen, so on one machine the whole delay is counted |
| Which second an event counts in | The one in which it came | That of its call. The last calls' events come while the load runs out, and would flatter the tail |
| Pulses | Calls are made ready further ahead, by the pulse's length times its excess | More threads, which take cores from the servers between pulses too |

Gaps used to be drawn from the rate at the last arrival. A thread with few calls a second then slept through the start of a pulse. The rate is now added up in steps of 2 ms.
That pulses keep their schedule near the peak is not shown. With one load thread at 900 a second, a run was void both before and after.

Three things went wrong once calls were sealed. A relay gives one address an eighth of its connections, so about 2,000 streams filled it, and the bench
called that "connection lost". A skew over gateways could not make one hot, because the relay picks the gateway: a skewed call now names one of that gateway's
sectors, and the report reads the share from the gateways (81%, where 80% was asked for). And an error outside the seal was read like one inside, so
a relay's `not_spent` would have ended a look-up.

The soak counted a call as failed if a gateway lacked a root that was 400 ms old, where promise 3 gives it 3 s. Using only roots 3 s old would make spends stale
in epochs of 2 s. So such a call is sent again until its root is 3 s old, and fails after that.

## Relays in chaos

The checker could have taken every error outside the seal as a loss and stopped there. But then a relay that refused everything would pass, with direct calls
doing the work. So `relay_serves` forbids such errors once the relay and the provider have been well for 3 s. Among all the faults that leaves few calls to judge
(290 of 32,882 in one run), so `--faults relays` strikes nothing else. There it judged 3,590 of 5,450, under eight keys in turn, and none failed.

A caller cannot know which gateway a sealed call reached. So only direct calls can show that an isolated gateway accepted a spend, and a third stay direct.
Relay faults have their own random numbers, so that a seed gives the other nodes the faults that it gave before.

The first long run stopped with a real wallet that never collected its refunds. The whole ledger had restarted four times, and the wallet took four
sealing keys out of turn for an attack. [That count](wallet-relays.md) now covers one period.
