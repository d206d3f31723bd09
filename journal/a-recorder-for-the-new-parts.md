# A recorder that knows the new parts, and excuses less

The [recorder](../tests/README.md#the-recorder) is to judge the release. It had no load or scene for parked answers, hedges, turns, top-ups or a crossing in parts, and it compared only the words of a stream.
In a storm, any fault excused any refusal until the next lull, so storms checked no refusal at all. A model that wrote none of the product extended it, on a machine with a load of 100 to 240 on 32 cores.

## What a fault excuses

| Option | Verdict |
|---|---|
| Any fault until the cluster is healthy, as before | A frozen ledger node excused a refused call |
| The nodes and links that a fault names, for a fixed time | A store node on an empty disk is out for as long as it copies. A time that covers that excuses too much elsewhere |
| **Those, for 3 s more, and after that each such node while its `/readyz` fails** | Chosen. A node that no fault named excuses nothing by being unready, and the lull bounds the rest |
| Work out whether any whole way was left | Stricter, since the manual says that one lost relay refuses nothing. `single` already checks that, and in a storm the recorder cannot know which way a call took |

A refusal now needs a fault of its wallet, a relay that it may have used, its gateway or a majority of the store. A call that ran is held to its own gateways. The ledger counts only for a new deposit, a rotation or short epochs.
Faults that named nothing, such as lost packets and slow disks, used to excuse everything. They now name their nodes and links, and a rotation excuses only a holder, which is a known issue.

In a storm, a quarter to a half of the calls that meet some fault are now checked. A run of 11,343 chats through restores, a reopening and replaced nodes gave no false alarm.

**What is still loose.** The recorder cannot see a call's shard, so any two stores count as a majority. Deposits and roots are still excused by any fault of a storm, and so is a race of a ticket with a home.

## The new parts

| Part | How it is met | What must hold |
|---|---|---|
| Parked answers | The backend holds calls until their wallets are cut off. Every gateway and relay is then killed, and one may lose its disk | Each comes whole, and ran once. After 100 s, a job's repeat collects it |
| Hedges | A relay or gateway stalls for 0.7 s in every 2 | Nothing is refused, free or run twice, and some answer is taken over |
| A rush | 860 apps call while all relays or gateways have a tenth of their time | All rules of money and answers |
| Differences | Events vary in their fields, spaces, escapes and lengths | Each arrives byte for byte |
| Turns | One wallet keeps 16 calls open to a model with two slots | Another's calls find a short queue. That is counted in calls, so a busy machine does not spoil it |
| Top-ups | A billing node on a mock chain that loses one answer in twenty. Commands and the node are killed | Each payment or gift funds one wallet once, and nothing else is paid |
| A crossing in parts | The backend holds one call of each wallet until that has paid under the new key | Both calls are answered |
| An upgrade | Nodes now roll from the last release while its wallets and a new one call | No call is refused |

A mock chain was chosen over anvil, since it must run inside the billing node's network namespace. It checks no signature, and the outside check still has the real one.

## What it found

- **A tool's result on MCP's older transport was [never parked](bugs/older-tool-result-is-never-parked.md).** The scene for parking lost two of 164 such orders, which were not the ones that it held on purpose. It is mended.
- **Such a tool was run and charged after its stream's gateway had restarted.** That showed only because the mock server did not notice a closed stream, as a real one would not after a power cut. It is mended, and the mock now notices.
- **The free 502 after a gateway's isolation was the product's.** Seven cuts of 12 to 26 s showed that a gateway had the store again within 1.7 s, and its links to other gateways only within 4.2. It is mended.
- **A proxy with hundreds of open calls pays for nothing new after a rotation,** until they end. With 100 open it paid after 11 s, and with 600 or 2,500 not at all. It is mended, and with 1,200 it now pays after 11 s.
- **A roll from 1e89b94a was unhealthy from the first gateway to the last.** For a model with no `stream_usage`, that release published the default and the new one nothing, so their prices seemed to differ. It is mended. The recorder used to ask for health only after the last node.

**Wrong guesses.** The first scene for parking froze the wallets, which proves nothing, since their kernels take the answers. So it resets their connections. A third of all streams seemed altered, because the gateway removes the running counts that it has asked for.
And five races had no winner, because the copied wallet's discarded copy had split those tickets. That now passes only if every racer is shown the split's refund ticket.

## The runs

Each had a fresh seed, and the build of its moment.

| Run | Seed | Chats | Outcome |
|---|--:|--:|---|
| `roots` | 213020 | 0 | Passed. It was void before, since three plants needed a call |
| `reopen` | 439150 | 1,240 | Two hang-ups took 0.51 and 0.67 s to stop their calls, where 0.5 is allowed. The load was 145. All else held |
| `reopen`, on a later build | 414087 | 1,283 | Passed |
| `storm --homes` | 232709 | 953 | One look-up of a ticket with a home took 4.6 s to be refused, where 4.5 is allowed. That is not traced. All else held |
| `single --only ^parts` | 389253 | 5,971 | The two lost results and five races above. All else held |
| `single`, 24 faults of operations, wallets and links | 502352 | 11,343 | Passed |
| `storm --old --more copies`, with a roll between two loads | 329991 | 2,681 | Passed |
| `storm --homes --more kills,tight,copies,rotations` | 536850 | 1,360 | Passed |
| `storm --replicas 5 --ledgers 5 --more line,harm,shell` | 538113 | 976 | Passed |
| `storm --homes --old --more copies`, with the roll under load | 958257 | 2,558 | Passed, once the prices were mended. Two earlier runs were stopped at that |
| `storm --epoch 5s --lifetime 40`, on two cores | 731286 | 439 | One hang-up took 0.56 s. With short epochs a race with two winners passed its own check, which is mended |
| Both rushes | 648877 | 12,100 | Passed. Only three calls were refused as overloaded, so it hardly met the servers' signal to give up |
| `single --homes --distance 40`, nine faults of regions, relays and gateways | 708175 | 6,169 | Failed, with 53 breaches. All began after 447 s, when the run was moved to two busy cores at a low priority. The seven faults before that broke nothing |

Most of those breaches were limits on time, and the books were exact. But one tool on MCP's older transport was charged, and its app got none of its progress and no result. The server had sent those 29 s before the stream was reset, and no node had failed.
The guess was that a limit of 30 s ended the stream, which then counted as its client's leaving. [The wallet had such a limit](bugs/stalled-gateway-loses-results.md).

## Beside the recorder

| Scene | Outcome |
|---|---|
| One proxy with 2,500 open streams, seven times: beside a second device, killed relays, a killed gateway, a rotation and its own death | The books and the words were exact after 17,507 calls. Once, 740 calls got a free 503, since that one wallet's repeats counted as a rush. The threshold has since been raised |
| Two gateways of 512 MiB that [stow](stowing.md). Callers resume at random offsets what they had confirmed, also amid drains | All 1,249 resumes that reached a gateway had the same bytes |
| Two copies of a billing node get each of 24 payments and 24 gifts at once, amid kills. Then both disks and the ledger go back, and all are sent again | Each funded once, and nothing was listed as owed |
| The rewritten guides, followed as a newcomer | Every command and worked figure held. Eight places misled, and were mended. The wheel, the web page, systemd, nginx and a kubelet were not tried |

## The changed tests

`likeness` compares look-ups and built-in calls again, in all but their shapes and floors. The hostile relay's model still has no money, but the purses' storm delivers held-back spends late and adds up the balance.
The importer's test of a deposit that a restore lost has an heir with the same assertions. The tests of rounds, batches, the lab's parser and the relay's sweep, and the importer's ports, are as strict as their subjects allow. The ports were compared by their assertions only.
