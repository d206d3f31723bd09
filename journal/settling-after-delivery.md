# No answer both lost and charged

## The problem

A gateway settled a call as soon as it knew the charge, and forgot its answer 30 s after the last connection. So [its death during a download](bugs/dead-gateway-keeps-charge.md), or
[an outage of 40 s](bugs/outage-loses-paid-answer.md), left an answer lost and charged. The only copy is in that gateway's memory, and a call has one refund ticket, so a charge cannot be taken back.

## When to settle

| Option | Verdict |
|---|---|
| When the last byte has been queued | Up to 256 KiB then wait in the process, which is any chat |
| When the wallet sends a sealed receipt | About 200 µs on a short call's 500. It shows the wallet's round trip, is shed under load, and released wallets send none |
| When the relay has the wallet's word | A new message on both hops, and released relays send none |
| **When the next hop has the last byte** | Chosen. What a relay or the kernel holds outlives the gateway, so only a second fault can lose it |

In HTTP/2 a ping behind the last byte shows that, and every relay answers one. A slow call is resumed with no fault at all, often through another gateway, so a row asks its reader for the same. That question is an empty
piece of the body, and its answer is a credit of no bytes. A gateway of 0.4.0 ignores it. Five seconds of silence, or a lost link, end in the full charge, so nobody gains by keeping quiet.

## How long to keep

A gateway cannot see a line that is silent behind a relay, since the relay takes a whole chat at once. Keeping every row for ten minutes would take 12 GiB at the brief's peak, where there are 896 MiB.
So half a minute is still owed, and the rest is *overtime*, which is granted half a minute at a time while there is room. A row whose link was seen to break may use all the room. One that seems delivered may use a third,
which is within the rows' own share and so refuses no call. By count, that holds every chat up to about 60 a second at one gateway, and a random part beyond.

A call whose link is lost now runs on. Stopping it at 30 s and keeping its start was rejected: the caller would pay for half an answer, or in full for a job with none.

The wallet waits as long, but only while it hears no gateway or the store shows the call running, and only if an offer may have left. My first plan waited after any unanswered offer, which would have held every call that is
made with the network down for ten minutes. So a paid offer goes with a ping, and counts as having left if its connection then shows life and nothing turns it away.

## What it costs

- A gateway that dies or stalls during a download gives that download away. So does a backend that breaks off a reply with one price.
- A refund ticket comes one round trip to the relay later, and a long download holds its reserve until its end. Each call has a ping on each hop. Speed was not measured.
- A killed wallet pays for the rest of its answer, for up to ten minutes and within its reserve, where it paid for 30 s.
- A call that is running when the last relay fails takes ten minutes to end in an error, where it took 30 s.
- A gateway's memory holds up to ten minutes of answers.

## What was left

[Waybills](waybills.md) have since mended the first, the third and the last of these, and what a killed wallet pays.

- A busy gateway can forget an answer that a relay took while its wallet's line was silent for over 30 s. The design for that is not built: the gateway puts a sealed handle outside each reply, and the relay sends it back
  only if the wallet has not answered a ping within 10 s. That costs nothing and shows nothing while all is well.
- A body with no length that is no event stream shows its end only with its ticket. A gateway that dies within that round trip to the store leaves it broken and charged.
- An event stream at one price is still settled first, so it stays charged if it is cut, and while it runs it gets no overtime. Settling it last was tried: the store then shows it running, and
  `relayed-answer-hangs-behind-balancer` waited without end for a gateway that was cut off.
- A line that dies in the one round trip between an offer and its pong is taken for one that was down already, and gets 30 s.
- A gateway that is stopping gives no overtime, or one killed wallet would hold each restart up for ten minutes.

## A test that this changed

The browser's test of a tab that crashes in mid-call used a stream of five minutes, and counted on its being stopped after 30 s. It now has one of a minute, with the same checks.
