# Getting each call to every seat

## The problem

A call waits for the two nearest of its shard's three replicas. The third read it from a peer 2 to 16 s later, or much later if it was down or cut off. For that long a signed
ticket was on two disks. Losing both, and then running `reopen`, let the spend run again and get a second ticket. So did putting both back to copies that nobody noticed.
Five known issues came from this, and the wallet had grown rules (F22, F23) to live in a store that forgets.

## Options

A trial in the simulator counted the signed tickets that were forgotten in 5,000 seeds, each of which loses a majority of the disks and reopens.

| Option | Gateways crash often, of 64,000 | They do not, of 30,000 | Verdict |
|---|--:|--:|---|
| As it was | 93 | 32 | |
| **A backlog at the gateway** | 19 | 0 | Chosen |
| Also wait up to 1 s for every seat before signing | 6 | 0 | A ticket's round trip would go from 116 to 181 ms, by the distances of six regions, and splits wait for tickets |
| Ask all three seats every question | | | Not tried. It has no memory, so it misses just the seat that is down or cut off, which is the case that matters |

The trial sent a mark and a look-up for each ticket at every heartbeat. That confirms what is not yet synced, and has no bound. The product sends batches, which are confirmed after a sync.

## Decisions

- **Claims go too, pinned.** A claim that has won is never released, so the third seat can pin it, as a rejoin does. A plain claim would be refused beside a loser's grant, and be gone with it.
  The notice has only a cover's short lease, since a late one with a whole lease would hold up an orphan's refund. If the settlement comes before the batch has left, it takes the claim's place.
- **A pinned copy counts as just heard of.** Any other copied record may be of any age, and so spoils its peers' complete copies (S16). With a notice of every claim, no window would ever have moved under load.
- **A ticket that is signed on one replica's word goes to every seat,** that replica included, whose mark may be unsynced. A sweep's refund has no other gateway to carry it.
- **The first batch leaves at once,** and later ones 50 ms apart. A quiet cluster then has the shortest gap, and a busy one few messages.
- **Two disks that are known to be old still wait for `reopen`.** They could rejoin from the third by themselves, but only the operator knows which gateways exist, and one that died may have taken a call with it.
  Copies that nobody notices do rejoin from the third, as they always did, and now find the call there.

## How `reopen` knows

It is lossless if the survivor has all that any gateway's process ever acted on. The survivor's window proves that for old calls, and a backlog for its own process's, so the two must meet.

| Who works that out | Verdict |
|---|---|
| The operator asks each gateway | Gateways have no port for operators, and may stand behind a balancer |
| Gateways report with each batch, and the node keeps a roll | State on every node, and a rule for when a silent gateway may be struck off |
| The operator compares each gateway's age with the window | A survivor that has restarted has no window, and a node that was down is the likeliest survivor to lack something |
| **The gateway remembers that the two have met, and the node only passes a roll call on** | Chosen. It costs one empty batch every 2 s to each node, from 15 s after a gateway's start until it is sure |

## Two seeds in which an audit missed a ticket

With the trial, seeds 718 and 3616 failed. Both lose any number of disks, and in both the ticket was a refund that a sweep had decided. The backlog had no part in either. In 3616 a process had rejoined one shard, was stuck in another,
and so voted without making a mark. The simulator put its disk back to a copy from that time, which lacked the gateways' older mark, and so took it for one that must be noticed. The node rightly took its rejoin for later than that mark.
With a second disk outdated, the refund was gone. In 718 three nodes of five had voted that way, with no mark since their first processes, and each was put back unnoticed.

So the check was wrong, and it now leaves such copies to the faults that count against the budget. To make marks sooner would close that gap, but two nodes that start on empty mounts would then condemn their true disks,
and shut every shard that they share. That is the likelier accident, so [the manual](../docs/spec/faults.md#the-budget) states the gap.

## What it gains and costs

The simulator now requires a reopened shard to have all that a living gateway ran or signed, and everything if the roll call says lossless. That held in its first 12,000 seeds.
`tests/bugs/promises reopen` used to waive seven promises and still failed. With none waived it has run twice, and both reopenings were lossless, with an exact audit. The first run passed.
In the second, at a load of 156 and with newer wallets, the histories of two devices listed $0.00000125 more than their account had lost, which is one merge's fee. Both had merged lanes at the same moments, and [the reopening was not the cause](bugs/one-fee-in-two-histories.md).

A call waits for nothing new. Each seat that did not vote gets a notice of about 70 bytes for the claim, unless the call ends first, and one of about 90 for the settlement, each with the spend's annex.
Those sizes are by the encoding. That seat writes both to its log, where it used to write only the settlement. A batch costs one message each way and a share of a sync, at most 20 times a second for each gateway and node unless batches are full.

| CPU for each call, by `quietmeter-lab bench --rate 500 --duration 10s` | Store | Ledger, whose code is the same |
|---|---|---|
| Before | 307, 305 and 298 µs | 120, 120 and 118 µs |
| After | 376, 342 and 392 µs | 138, 135 and 147 µs |

Those are three runs of each in turn, on two cores of a crowded machine. The new build had no link-time optimisation, which the ledger's figures show to cost about 17%. Beyond that the store takes about 4% more, and at most 23% in all.
No run had homes, far regions or a high rate.

## What is left

We first wrote that a gateway is sure of a node within 35 s. A tester, which is a model, then had `reopen` doubt gateways that had run for 45 s, with five replicas and no loss. After 150 s of the same load it said lossless.
Under load a replica reads only its next peer often, and the others every two minutes, so its window begins that much later. The doubt is on the safe side.

After a lossy `reopen` the wallet's rules for a store that forgets still apply, and are not extended. While `promises reopen` still forgot calls, it also showed an allowance missing from `allowances` for some seconds,
a payout listed twice in `history`, and a copied wallet's books a few cents off. Those were never traced, and a lossy `reopen` can presumably still cause them.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **S16 Reopen.** No earlier disk or vote of the lost nodes then counts, and nothing that survives is lost.
- **S28 Gateways hold marks.** The ledger hears of marks late, and not at all while it is down. Some copies still go unnoticed.
- **S29 Backlog.** A call would otherwise be on only two disks until the third had copied them, and losing those would let it run again.
