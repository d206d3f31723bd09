# The wallet keeps one record of a call

## The problem

0.5.0 knew a call twice. An *entry* in the wallet's state guarded against a repeat, for one to ten minutes. A *claim check*, in a file of its own, let a repeat [collect the answer](collecting.md) for a day.
Each had a model or tests, and testers (which are models) found twelve bugs between them. Nine lost a paid answer or ran a job twice. The check was deleted before anyone was asked, was saved only if the call seemed to have left,
went by the date, and could not tell equal calls apart. After any failure but one, the wallet paid.

## What was built

The entry has a *stub* for each of its spends: the resume token, and what finds the refund ticket. It is saved in the spend's own write. A loss only marks the entry, and one pure function, `once::repeat::decide`, says what its repeat gets.
Claim checks and the client's cloakroom are gone. [The specification](../docs/spec/wallet.md#repeats) has the rules.

| Option | Verdict |
|---|---|
| Mend each bug where it showed | Twelve more rules, and two records that must still agree |
| Derive the token from the request or the ticket, and save nothing | Equal calls, or two proofs of one ticket, would share a token. A gateway then sends one spend's answer for another, which the lab once saw |
| Collect whatever a killed proxy left open | After a crash a delivered call can look open, since the roll is not synced. The next equal call would get its old answer, which is worse than one false refusal |
| Entries with the spend for the command and the crate too | Their app dies with them, so nothing would read such an entry. Removing it would cost each call a rewrite of the state and two syncs |
| **Proxies and the package save the entry with the spend. Others make it when the answer is lost** | Chosen. One input, `Lost`, marks an entry or makes it. A model's stream needs that anyway, since its entry goes when it begins |

## Traps, and what keeps each shut

| Trap | Rule |
|---|---|
| A stop destroys what a repeat collects | A call that is put off sends none, nor does a repeat before its answer begins. A repeat ends the stops of a first try in any process, and saves a block of 65,536 turns, below which gateways ignore a stop |
| The save of a loss raced the answer | The pursuit ends first. Only the code that returns the error saves |
| The disk is full when the loss must be saved | The proxy's roll is marked first, in place, and the entry has the token already |
| A call has several proofs of one ticket | Each has its stub. The store's decision names the winner, and the collecting starts again with that one |
| "No gateway has it" is also true of a spend that a relay still holds | It counts only if the ticket was decided before the question |
| A cancel for each repeat would cost a proof, and a long job dozens | The ticket is cancelled only once gateways miss the call |
| A gateway that is gone for good locks a request out | It is refused once after ten minutes of repeats that heard other gateways. Repeats that heard nobody do not count, since nothing could be paid then either |
| A redirect's later step matches by its place, whatever its URL | That may be another job's result, so such a match refuses and never collects |
| A laptop is never up for a day | Ages are added up over boots |
| 0.5.0 drops fields that it does not know | The state has format 5. Other files keep format 4 |

## Where we went beyond the plan

- **An app that hangs up in an outage can collect too.** SDKs often time out before 90 s. We planned to drop the entry once a gateway hears the stop. But by then the job has usually ended and been charged, so the entry stays, and its repeat pays without a refusal if the answer is gone.
- **An orphan collects where no doubt exists.** One that is still running after 12 s cannot have been delivered. Its repeats used to get 503 until it ended, and then a refusal. One with an `Idempotency-Key` wants that very answer, delivered or not. The web wallet relies on this after a reload.
- **A spend that was refused, and that a relay delivered anyway,** is collected. Its repeat used to hear that the answer was lost.

## What was left

- **JSON-RPC is not collected.** Saving the seed of its ids would be easy. But its apps poll with equal requests, and the first poll after an outage would get a block number or a nonce that is hours old, with no sign of that. We took a long wait for the lesser harm.
- **After a crash, a new call that equals a delivered one is still refused once,** unless it has an `Idempotency-Key`. Only a sync for each reply would end that.
- **A killed proxy's charged answer is still lost to an app with no key,** for the same reason.
- **A long answer may not be collected twice.** If a proxy is killed after megabytes of a collected answer, its gateway may have dropped the start. The repeat is then refused once.
- **One empty answer is not explained.** On busy cores, a repeat by `wallet call` of 0.5.0 once printed nothing. Its error was not kept, and two runs of that script did not show it again. A repeat that fails now loses nothing, and the script prints its error.

## The model

The model of proxies now has outages, full disks, gateways that are away or have lost an answer, and repeats that give up or are killed. It checks that no repeat runs, that no kept answer is given up, and that no delivered one is collected.
Five more mistakes are planted in it.

The model of a hostile relay had been weakened with the rule for rushes. It accepted "may have run" for any refused call's repeat, and added up no money. That verdict now needs a relay's unproved refusal and a full refund, and every charge must match the wallet's books and what the app was told.

## What it costs

A call that goes well makes the same writes and syncs as before. A loss costs one synced write, and a repeat one more. We counted 100 jobs in turn through a proxy, twice for each build, and did not time them.

| | 0.5.0 | Now |
|---|---|---|
| Saves of the state | 297; 298 | 292; 292 |
| Bytes of the step that saves a spend, at the median | 1,174 | 1,470 |
