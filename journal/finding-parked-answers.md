# Finding a parked answer by its name

## The problem

[Parking](parking.md) had a model of its files and tests of each step, and testers (models) still lost charged answers in five ways with one ordinary fault or none:

| Bug | What it showed |
|---|---|
| [Parked where nobody asks](bugs/answer-parked-where-nobody-asks.md) | An answer's place followed from its gateway's name, but a stop moved it to another gateway first |
| [Replaced gateways](bugs/replacing-gateways-loses-parked-answers.md) | A stop handed on memory, and not the disk |
| [A burst](bugs/burst-is-parked-nowhere.md) | A refusal was final |
| [A drain](bugs/stopping-gateway-destroys-paid-job.md) | It still closed rows as it had before there were disks |
| [A tunnel](bugs/tunnels-close-confirms-answer.md) | A close counted as the caller's word |

There were two ways to move an answer, bequests and parking, and the search knew a part of each. Now there is one.

## The rules

- **Place.** The second copy goes to the first gateway in an order hashed from the answer's name, outside the regions that have a copy (`rows/places.rs`).
- **Search.** Ask the named gateway, the first three of that order and the first in another region than theirs, and then everyone. Say "gone" only if everyone has answered with its shelf read (`rows/search`).
- **Stop.** Leave each record on two gateways that stay.

Placement is then only a hint, and correctness rests on the search alone. So gateways need not agree on who is up, and what 0.5.0 parked by its own rule is found with no rule for it.

| Option for the search | Verdict |
|---|---|
| Three by the owner's name, and whoever says that it has inherited (0.5.0) | Wrong after any move, and after ten minutes |
| Always everyone | Right. But when a gateway dies, each of its 50,000 resumes would go to 47 others |
| A directory in the store | A majority write for each parked answer, kept for a lifetime, and a link between a spend and a gateway |
| **A few, and then everyone at a limited rate** | Chosen. Past the limit the reply is "ask again", never "gone" |

Named and nameless searches have a rate each. With one, a dead gateway's resumes would have used up that of wallets which are looking for a call in doubt.

A gateway learns the others' regions on its links, in the first message of version 5. The bundle's list could have had them, but then a roll would have needed new bundles.

## The model

`rows/search/model.rs` runs the real rules on 3 to 9 gateways in up to three regions. Each step is one message or one write, amid crashes, stops, full disks, wiped disks and replacements.
It checks that a kept answer is never called gone, that a stop leaves two copies where it can, that copies span regions, and that a healed cluster tells the truth. 100,000 seeds take about five seconds, and 3 million pass. It catches seven planted mistakes, four of them 0.5.0's rules.

**It found one in my first rules,** which passed 3,000 seeds and failed seed 27,028. A search that named no gateway asked everyone once. An owner with a full disk can park on one that has already said no, and forget its row before it is asked itself.
So the last round begins only after the owner has said no, and with no name everyone is asked twice. That happens only if all said no the first time.
I had first blamed another hole, seen by reading, and mended that in vain: the last round left out the named gateway, to which one that stops may have given its copy in between.

The design asked that "gone" also need a settled spend. A resume names no spend, so a gateway cannot know. A named gateway that lacks the row has ended the call, which is as good. Without a name the reply is `answer_unreachable` with no gateway,
and the wallet joins that with its own look-up. A named gateway that has been retired never answers, so its lost answer is "out of reach" until the wallet gives up. It might be one that is merely missing from a stale list.

## Handing the shelf on

A gateway that stops asks all others which of its records they have, at 12 bytes a record, and sends only what fewer than two have. Asking only the first in line would be cheaper, but cannot know of the owner's copy, and made four copies where three do.
The same pass, every 2 s, gives a second copy to records that only this disk took.

- **A copy keeps its age.** Otherwise daily restarts would pass a record round for ever, and old records would push out new ones. Ages are rounded down to ten minutes, each with a segment of its own, whose file's time says it to the next process. The format is unchanged, so 0.5.0 reads these files.
- **An earlier copy can arrive after a later one,** so "newest first" no longer holds. A reader opens copies until it has one with a ticket. One from before its settlement that seems broken off never says "no more", since another disk may have the rest.
- **A gateway that stops takes no record,** or one could land behind its last pass. Those that stop together do not count each other's copies.

## Waiting for room

The sender waits, and holds its share of memory while it does. The receiver never waits: a record that waited there would be in nobody's count, and a hung disk would gather those of all gateways. It refuses, and the sender tries the next in line and rests that disk for 0.1 to 4 s.
A rest covers only records as long as the refused one, or one answer that fits nowhere would keep all short ones off the disk. Own and others' records have a queue each.

A disk that has said nothing for a second is still waited for, but another is asked beside it. That happens once. My first plan did it again every second, which on a slow line of the sender's own would have sent a record to all 47.

A whole answer over 64 KiB is written once, before its settlement, and its reader looks the ticket up. The design had the ticket written beside it. That is a second kind of record, which 0.5.0 would take for the answer, and it saves one look-up after a crash.

## Rolling from 0.5.0

The design had new gateways also park on the old heir. It is simpler to tell each old gateway, every half minute, that this one "has inherited". It then asks this one for every missing answer. Old gateways come last as places, in their own old order.
A new gateway never tells an old one that its own answer is unknown, since that would call it gone. It parks a bequest on two disks before it accepts it.

## What it costs

- A call that goes well: nothing is written, as before. A wallet in HTTP/1.1 sends one more request of about 90 bytes.
- While any listed gateway is down, an answer that really is lost is "out of reach", and its wallet waits where it was told at once. A refunded call still ends at once, by its look-up.
- A resume for a dead gateway's call waits for the farthest gateway before it hears that.
- A stop copies up to the whole shelf. With two gateways it copies nothing.
- The second copy crosses regions, so a settlement that waits for parking waits that round trip.
