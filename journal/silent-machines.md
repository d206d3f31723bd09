# Going round machines that fall silent

**The problem.** A killed node's ports refuse at once, and cost a call under 0.5 s. A frozen or cut-off one says nothing, so each wait ran to its timeout.
`tests/fault-waits` showed it, with real wallets in six regions at 100 calls a second. A *job* is a call that must not run twice.

| Longest new call: near; default | At 1e89b94a | With a rough trial patch |
|---|---|---|
| A gateway is frozen or cut | 10.6; 10.7 s | 212; 274 ms |
| A relay is cut | 2.4 to 10.6; 2.8 s. With prompts of 60 kB, 11.7 s | 143; 260 ms |
| The nearest region is frozen or cut | 18.3; 18.7 s, and 81 jobs failed that had never run | 1.5; 0.9 s, and none failed |

No rule of the store changed. A second offer of one spend was always safe (S1, A3), and the simulator's wallets already race and repeat theirs. What is new is when one is made.

## A silent gateway

The relay sees it first. While a gateway has new calls, the relay looks every 25 ms whether any of its connections has brought a byte, and pings if none has.

| Option | Outcome |
|---|---|
| A connection of its own that is pinged every 25 ms, as in the trial | Rejected. It costs 40 pings a second for each pair when idle, and a busy gateway's replies already show that it lives |
| Answer `GATEWAY_LOST` and reset the stream, as in the trial | Rejected by reading. A gateway that had only paused would see a hang-up between its claim and its backend, and charge a fee for nothing. A free call would run twice |
| The relay sends the call to a second gateway | Rejected. It cannot tell a spend from a free call, or a refusal from an answer |
| An interim 102, with the stream left open | Chosen. A false alarm costs one repeated offer. Earlier wallets and browsers skip it, and still gain from the relay's earlier turning away |

Only calls of the last half second are told, and only one gateway is muted at a time. So a pause of a busy gateway cannot have all of its open calls offered again.

## A silent relay

Each offer has a ping beside it. The trial hedged after two of the quickest round trips and 80 ms, which a slow line exceeds all the time. The wait now follows the line as TCP's does, and
a hedge also needs a fresh answer from the other relay. So a stall of the wallet's own line or processor hedges nothing. In a model of 10,000 pongs, a line that becomes a hundred times slower
has one late pong, and one that loses 2 to 30% has under 8%.

## A silent region

A spend that has left for a lost region is stuck until its home closes. So it should not leave.

| Option | Outcome |
|---|---|
| Ping before every spend | Rejected. It doubled a default wallet's wait in the trial |
| Hold the last sealed chunk back until the pong | Not built. The chunk then takes the same further round trip |
| Jobs never start early, so that a cancel proves that they did not run | Rejected. It costs about 90 ms at any distance, needs a new form of spend, and the job still waits for its home to close |
| Pay for jobs from lanes that have no home | Rejected. It costs the same 90 ms, five times a near wallet's wait, and purses would need two supplies of lanes |
| Ping first for jobs, for a region within 15 ms, and while a pong from there is late | Chosen at first, and [then given up](asking-first.md) |
| Suspend a home, and cancel past it | A cheat replays cancelled tickets after the heal, and they run free |
| Pay again at once with another ticket | After a short cut both are charged |
| Hand the home to another region | The lost one may have started that ticket |

Any bytes count as the answer if they come half a round trip after the question, so a busy wallet waits only that long.
The wallet also had a plain bug here. It counted all of a region's relays but tried only those that it did not shun, so an unsent spend could leave by another region and stick.

**What was left** is taken up in [Asking first](asking-first.md). A chat for a far home leaves unasked, and so can be stuck until a pong from there is late: one round trip for a busy wallet, and one chat for a quiet one.
A region whose relays answer while the rest is lost is not noticed at all. A job that was under way can still end as "may have run".

## False alarms

Most hedges on a busy machine are false alarms, so they must change nothing. At first a hedged offer counted as unanswered for good. A call that both gateways then refused was offered for 30 s, and
ended as unsettled where it used to get a retryable error. A hedged offer now counts only while it is open. The wallet's model has such offers, which are taken, refused late or lost.

## A stream that its gateway takes with it

The app heard after 11 to 12 s: 10 s of silence, up to a second of spread, and 1.5 s for another gateway to miss the owner. The store has refunded the call long before.
The relay could cut such streams sooner, but a pause of one gateway would then have all its streams resume at once. So the wallet asks after 6 s, and only about an answer that was flowing.

## Figures, with the ping before a job

Three runs of f2ce48e3, on an EPYC without IFMA that five such clusters shared. "Before" is one run on another, loaded machine.

| Longest new call | Before | Near | Default |
|---|---|---|---|
| A relay is frozen (before: cut) | 3.2 s | 131 to 143 ms | 530 to 591 ms |
| A gateway is frozen | 10.9 s | 179 to 194 ms | 544 to 557 ms |
| The nearest region is cut | 18 s | 1.6 to 2.02 s | 1.0 to 1.2 s |
| A far region is cut | | 60 to 140 ms | **16 s** in two runs (5 and 3 calls), and 1.5 s in one |
| No fault, half of the calls jobs: p50; p99 | | 37 to 55; 48 to 117 ms | 174 to 187; 483 to 535 ms |

No new call failed, nothing ran twice, nothing unanswered was charged, and the audits were exact. Up to five answers in a scene were free. Six jobs that were under way ended as `answer_lost`.
A dead gateway's stream was heard of within 7.9 s. An idle wallet kept two connections, and a paying one keeps one for each relay, since a favourite would mark it.
One proxy held about 3,300 of 10,000 open calls, and with thousands open its purses merged about one lane for each call.
Cuts of single relays and gateways, kills, long prompts, quiet crowds, TLS, lossy lines and a loaded cluster were not run.
