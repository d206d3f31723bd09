# Using the fixes of the losses together

Six changes ended known losses at about the same time: [parked answers](parking.md), bills, the wallet's fixes, [the store's backlog](backlog.md), keepers that hold the deposits, and [crossing in parts](rooms.md).
Each had its own tests. Earlier bugs had lain where two new parts met, so a model that wrote none of them used them together on real processes, and read the tests that they had changed.

The machine's load average was between 80 and 800 on 32 cores. So these runs say nothing about speed.

## What was tried

Each scene deployed a cluster by the manual and sold downloads of $0.01, whose bytes follow from their names. Up to six proxies paid: relayed, direct, two devices with one secret, an allowance's holder, and a wallet of 1e89b94a.
About three in ten long downloads broke off. Afterwards each charge was held against what its app got, each account against its history and its words, and the audit against all accounts, to the nano-dollar.

Most ran on a merge of the changes from before they landed, without the wallet's fixes. Those marked * ran on later builds, which had them.

| Scene | Calls | Result |
|---|--:|---|
| Answers end while their proxies are frozen, and are parked. A rotation, and a kill of every node. Then the same with gateways and the relay | 416 | Every charged answer came whole |
| Apps stop reading replies of 5 to 60 MB. A rotation, a killed relay, all gateways killed, all gateways drained | 230 | The same. Three that a kill cut short were free |
| Two restores of the ledger amid deposits and a crossing, one from a backup with no deposit, one beside a wiped keeper | 358 | No deposit was lost |
| A store node is paused, and the other two are wiped. Twice, once during a crossing | 302 | `reopen` said "lossless" both times, and the books were exact |
| A roll from 1e89b94a, a rotation between its two gateways, another after it, and a restore from the old build's backup | 808 | Wallets of both builds paid, and the books were exact |
| The ledger and every keeper's files are lost, and [the manual's steps](../docs/recover.md#if-deposits-are-lost) are followed | 269 | Wallets halted until `repair`, as it says. The books were exact |
| * Proxies are killed 27 times amid three crossings in parts, with nine payouts and recoveries from the words | 1,484 | The books were exact. Seven calls of killed proxies were charged, and were not repeated |
| Five replicas. Two are killed and three wiped, once within 30 s of the gateways' start and once after a gateway's restart | 416 | `reopen` said that it may lose calls, and an account gained about $0.19 |
| * Five replicas. Two are killed, the key is rotated, and three are wiped | 434 | The books were exact. `reopen` said that it may lose calls, since gateways under load need over two minutes to be sure of a node |
| * After the first find was mended: downloads that outlast one and two rotations, and then end or break | 518 | None that broke was charged, and the books were exact |
| * The killed proxies again, with a holder's open calls too | 1,051 | The books were exact, and every wallet paid within 16 s of each step |
| * The only relay freezes under 15 calls. A rotation, a kill of every node, and each call is repeated | 15 | Six that had begun were collected. Eight of the nine others were not, as below |
| * The roll from 1e89b94a again, with every fix | 961 | The books were exact. Two downloads broke and were charged, across the rotation at which one gateway was still old |

The third to fifth ran while a switch still settled open replies, and so also showed that known loss: 2 to 4 broken downloads were charged in each. The other scenes ran without that rule, and none was charged there.

| The recorder | Seed | Result |
|---|--:|---|
| `storm --homes --more kills` | 648168 | Passed |
| `reopen` | 430586 | Passed |
| `storm --more rotations` | 482333 | The audit was 2,500 nano-dollars short of the wallets, as below |
| * The same, twice | 869054, 823763 | Passed |
| * `reopen`, with no promise waived | 968975 | Every check of money and answers held. It failed "wallets pay again": a crossing took up to 82 s, where 60 are allowed. All its processes shared two busy cores, and it was not run again |

## What was found

**A holder could not pay while one of its calls was open across a rotation.** The owner crossed in parts, but recalled an allowance only whole. And the gateway no longer settled open calls at a switch, which had hidden that wait.
A holder's new calls hung for as long as its download ran, where with 1e89b94a it paid after 11 s. Four MCP tools that asked their client something got no answer, and cost $2.00.
A wallet of 1e89b94a lost the same four at new gateways. Each change had been tested with an owner's new wallet only. [Crossing in parts](rooms.md) has the mend.
With it the holder paid after 6 s, and all four tools answered for either wallet. One of the holder's four charges was still missing from its history when `balance` showed nothing pending.

**A job that is a few seconds old when its only relay freezes is not [collected](collecting.md).** Of jobs with no head that were sent 1, 3, 6 and 20 s before the freeze, three failed within 92 s and left a claim check. The one of 6 s hung.
Eight such jobs waited 640 s, and their repeats were refused. Six had been charged. The script `silent-relay-hangs-calls` freezes the relay after one second, and so passes. The cause is not traced.
A call is put off only if all its links are mute and its search has heard no gateway, so one of those may stay as it was at the freeze.

**A device of 1e89b94a stops for good** once another with its secret has crossed in parts beside its open call. That is intended, and it loses nothing. But it says that "catching up has to wait for a call that is still running", when none is.

**Once, the wallets had lost 2,500 nano-dollars more than the audit had charged.** It is not traced. Every wallet with a whole history added up, so the difference lies with the copied wallet, an allowance, or the audit.
It is exactly the cost of a merge, which is the most that a wallet drops as dust. Only the wallet that drops a purse's dust counts it, and the recorder throws its copies away. That is a guess, and ten rotations with a copy that was killed or discarded did not show it. [A later look](bugs/one-fee-in-two-histories.md) points to an owner's visit.

## The recorder's excuses

It excused a lost answer if the call's gateway had died at any time after any fault on the way, or had been cut off from the others for 30 s. Parking ends both, and a switch settles no download.
A death now excuses a loss only within 7 s of the answer's end, and beside a fault of its line in that time.

Any fault excused a free call or a second run. Now it must touch that call's gateway, or the faults together a majority of the store. A session's instalments can be at any gateway, so any gateway's fault still counts for those.
Two new plants fail under the old excuses. A fault still excuses any refusal until the next lull.

## The changed tests

Each was read against its old form. None is weaker than its change of behaviour calls for.

| Tests | Verdict |
|---|---|
| Rows that are marked as arrived or parked, link version 2, and `losing`, which now empties the gateways' disks | As strict. Only their set-ups changed |
| The gateway's tests on notes | As strict. A true proof of another request replaces a forged false one, and five cheats run under both schemes |
| Stepped epochs | Stricter, since retries are gone. But no epoch turns under a command there any more, which these tests used to try by chance |
| An event is no token, and the line in tools | As strict, with more cases |
| Jobs' reports and failures | Replaced with the rule. A job that reports 2 of 5 units under `text/plain` now costs 5, so the changelog says to label it first |
| A replay beside outdated disks may get its ticket | As strict: it must be the same ticket, and a second run still fails |
| The simulator's `is_outdated` | The oracle was wrong for a copy that had rejoined later. Such copies still strike, within the budget |
| Audits amid calls | Stricter. One may say that it is torn, and under one in a hundred does |
| `lose_two_of_three`, and the lab's `reopen` | They kill gateways too, or nothing would be forgotten. The scripts' helper does not check that something was |
| `wallets_keep_their_money_and_copied_spends_stay_spent` | It takes either of `reopen`'s messages, and a new test pins both |
| Restores | Stricter: every deposit must come back. The tests of the deleted flags and of held-back credit went with them |
| `restore-misses-held-head` | Stricter: a refused restore no longer passes |
| A crossing beside a running call | Inverted for notes, on purpose. No process test had a holder or an earlier wallet there, which is how the first find got in |
| The wallet's tests of releasing a tool | Deleted with that rule. The scripts that show its purpose are unchanged |
| `current`, which is now false beside a running payer | The waits use `collected`, which means what `current` did. The model's expected failure now requires the doubt to be stated, and the right sum ten minutes later |
| The scripts' ten TCP proxies on one base class | The same faults, in those that were read |
| The recorder's `reopen` | Stricter, since it waives nothing. It no longer runs a lossy reopening |
| The wallet's storm | Its seeds are other runs now. The two that failed are scenarios |
| A repeat that differs, and a killed `allow` | Both now need a name from the caller: an `Idempotency-Key`, or the `--order` that the command printed. Without one, the repeat counts as a new call or order |

## Not tried

Real browsers, nginx, real models, a gateway's full disk, `tests/upgrade`, and a power cut that drops unsynced writes.
