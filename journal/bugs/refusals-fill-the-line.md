# Relays refused short calls until only refusals filled their lines

Found at [full size](../full-size-of-0.5.0.md). When one region of six was cut off at 250,000 short calls a second, the others' relays lost packets for a few seconds. Ten seconds later they passed on 19,000 calls a second and refused 412,000.
The gateways were 72% idle. It was no better a minute later, though the region had long been back.

**Cause.** The rule for a full line was made for chats, where one refusal saves 85 packets. It lowers its limit on open calls for as long as the line lags.
A short call has already crossed the line when it is refused, and its caller sends it again. So refusing made the lag no less, and the limit fell to its floor of 64 open calls.

**Fix.** A relay keeps the mean number of packets in its recent replies. While that is under 12, a full line refuses nothing.

**Test.** `a_full_line_refuses_chats_and_serves_short_calls`.

## What was tried

One relay of two threads on a virtual machine of 4 cores was offered about 6,000 short calls a second, then 1.6 or 2.1 times that for 12 s, and then 6,000 again for 28 s. Callers retried as wallets do.
The figures are calls passed on in a second, by the relay's own counter, from about the rush's fourth second to the end. They include repeats. Few of these loads finished in the time allowed, so most runs have no verdict.

With its line limited to 450 Mbit/s, or about 7,700 calls a second, and 16 calls on each connection:

| Rule | First run | Second run |
|---|--:|--:|
| As it was | 540 to 5,500 | 16 to 5,400 |
| **No refusals while replies are short** | 6,700 to 8,600 | 6,900 to 8,300 |
| A floor that rises as replies get shorter, to about 1,500 open calls | 520 to 4,400 | 480 to 5,900 |

None had worked off the rush's repeats by the end.

With a connection for each call, something else comes first. Each call that finds the others waiting opens a new one, and TLS handshakes then take the relay's time and its machine's packets. These are single runs.

| Rule | Limited line | No limit |
|---|--:|--:|
| As it was | 700 to 1,400 | 17 to 3,700. In another run it fell to 250 and recovered |
| No refusals while replies are short | | 1,600 to 3,600, in a run whose load began at full rate |
| The same, and none for want of time either | | 1,800 to 4,700 |
| The same as the second, but refusing also while a crowd waits at the gate | **0** | |
| The floor, and [handshakes paced](../../experiments/relay-handshakes/README.md) | 1,300 to 2,600 | 1,300 to 3,900 |

**That storm is not mended.** Pacing freed half of the relay's CPU time, but the attempts to connect filled the machine's tunnel by themselves. The load is harsher here than wallets are: a wallet keeps its connection while it waits, and opens another only after 3 s of silence.

Refusing while a crowd waits had been [the next thing to try](../rushes.md#what-is-left). The handshakes keep the threads busy, so it refuses every call for good.

Our wrong guess was that the first small run had proved the fix. The old build failed 10,000 calls there and the new one none, but the rush had only just reached the relay's limit, and the rule that refused was the one for CPU time.
That rule has the same flaw. In one run of three at 13,400 calls a second, which the relay can serve, it began to refuse and served 8,000 until the rush had ended.
