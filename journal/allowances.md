# Allowances

## The problem

An agent could be given the whole secret, or a token of a proxy that it had to reach. Neither had a cap of its own. The aim was a file that can spend $5 and no more, on any machine, whatever program runs it.
[The manual](../docs/pay/money.md#allowances) has the rules, L1 to L7.

## Where the plan changed

| The plan | What was built | Why |
|---|---|---|
| The split's mark carries the allowance's number | The split only sets a lane aside, and a page binds it | Two devices can split two common lanes at once. Both would pick the same next number, or both grant what is owed after a change of key, and the holder would get it twice |
| Keys come from that number | From the first grant's nullifier | After a lifetime with no page, or if a provider denies the pages, numbers begin again, and an old holder would have the new key |
| Each grant is a common purse, announced on a new kind of page | One common purse for an allowance. The owner joins it as a device, and takes the grant in as a deposit | No new page, search or rule for holders. A holder that runs short reads the common purse anyway |
| The owner's purses close the grant's purses | A second, unsaved set of purses does | A holder's pages could otherwise put false lanes into the owner's saved state, where they would fail for ever |
| The owner takes an idle allowance back | It renews it | An agent that runs twice a year should still find its money |
| Taking back is a plain race | A page first says that the allowance has ended | Honest workers draw again as soon as a purse of theirs is closed |

The plan also lacked the new lane number of L5. A holder writes its own lanes' numbers, and a split numbers new lanes from its ticket. So after one allowance has come back, its holder knows numbers of the owner's lanes,
and a second could return a lane with one of those. Two lanes with one ticket are taken for one. An unkeyed hash of the nullifier would not do either: 48 bits collide after 2^24 tries.

## What the model found

Each seed has two owners' devices and up to three holders. Every second seed has hostile holders, with 17 false pages and 6 false spends.

- **Honest allowances were written off.** A visit that failed with no failing job counted as led in circles. But a job that was given up as overdue was not counted as failing, nor was an old head. Both now excuse a visit.
- **A note of the next epoch held a visit up for a day.** It passes the check on pages, since an honest holder can meet one at an epoch's end. A visit now fails after 30 s with nothing to wait for.
  These two faults failed 34 of 6,000 seeds.
- A hostile holder can erase a taken lane from its pages. If the taker then loses its disk before its own page, that money is gone. It can also show a hidden lane again once that has no gate.
  Both lose only what the holder could have spent, so the model excuses them, and likewise a rest that cannot pay for a page.

The first excuses were too wide. One hostile holder excused every grant and every lane that was taken back, also of honest allowances, and each note below a page's price was excused by itself. Now the model reads from the pages whose each grant is,
excuses only the altered allowance's, and adds up an honest one's rest. In 2,000 seeds nothing had hidden behind the wide excuses. But one seed beyond the usual 200 lost the owner's own money:

- **Two false pages kept an owner from crossing until its credit expired.** One emptied the allowance's common purse, and the next listed a purse that nothing could pay to strike out. The recall stalled, which fails a visit after a while.
  But a stalled visit counted as waiting for a call, so `renew` ended at once, with success, and no short command ever saw the visit fail. A stalled visit now keeps the goal open.
  Three stalls outlast the 30 s for which a command waits without a settled spend, so a repeated visit counts as progress too. The scenario tries all 256 pairs of false pages.

It catches nine planted mistakes. It did not catch a tenth in 3,000 seeds: binding a grant that is no longer owed. Every page frees the lanes that it does not bind, which nearly always covers that. The check stays.

## What is left

- A holder can file a page of a later version, or keep a call running. Neither proves anything, so the owner waits, or writes the allowance off by hand.
- Hostile holders are tried only in the model, which has no cryptography. No test gives the real prover a false opening, or collides lane numbers.
- Holders stop at a change of key until the owner runs. A gate of their own would need a new kind of note.

## Caps for tokens

A cap in the proxy's memory is forgotten at a restart. A file of its own costs each call a second sync, and a kill between the two writes either loses a charge or counts a whole reserve.
So a token's reserve is entered in the write that saves its spend, and its charge in the one that saves its refund ticket. Calls with no cap pay nothing for this.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **L1 Account.** All rules of purses then hold for a fleet.
- **L4 End.** Busy holders would otherwise draw again whatever was closed.
- **L5 Take.** A holder could otherwise return a lane with the number of one of the owner's, and the wallet would take the two for one.
- **L6 Distrust.** A holder must not hold up the owner, and an outage must not cost an honest allowance.
- **L7 Recall.** A gate is used up by whatever passes.
- **L8 Levy.** Only the owner's pages have the allowances' keys.
