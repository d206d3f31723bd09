# Getting real clients to a sector's gateway

Sectors save the store's work only if a gateway is sent one run of them. The load tool could simply choose. A wallet knows
some URLs, and nothing about which gateway has which sectors.

| Option | Verdict |
|---|---|
| The wallet picks from its list by sector | No. Where its spends land would show the list's length and order, and a provider could hand each user another list |
| A gateway names the right one, by redirect or in a table | No. It could name a host of this wallet's own, and a redirect costs a connection and a round trip |
| A balancer reads the token | Built. The wallet needs to know nothing |
| One URL with `{sector}`, and DNS | Built, for gateways that end TLS themselves. Every wallet has the same 64 names, however many gateways there are |

## A frozen gateway

With random routing, a repeat of a spend soon finds another gateway. With routing by sector it finds the same one, and nginx
cannot tell a frozen gateway from a slow model: the kernel still accepts connections, and a caller's hanging up is not counted as a
failure. Counting 503 as one was no answer for overload either, since one lost shard would then mark every gateway as down.

So the wallet adds `Quietmeter-Detour: 1` to each second offer of a spend to one name, and the balancer sends that to the others. It
alternates because the detour may be the frozen one. With the header turned off, the test with a frozen gateway fails.

## nginx must not repeat a spend

The first settings had `proxy_next_upstream ... non_idempotent`, on the argument that a spend runs once wherever it goes. That is true of
the store and wrong for the wallet, as rereading `deliver.rs` showed. A wallet that hears only a refusal records the spend as not
accepted. If nginx had first given it to a gateway that charged and died, the balance would be too high and the call paid for again. Now
nginx moves on only while nothing has been sent. Its 502 puts the wallet in doubt, which is the truth, and the test checks for it.

## Names that fail

A failed URL is tried last for 30 s. Doing that by name would send a wallet's next spends to the wrong sectors' names, so failing one
request would mark them. The own name is therefore always first, with 2 s to connect in place of 15.

Four independent random names would all be dead one time in 16 when one of two gateways is. So they lie a quarter of the sectors apart,
from a random start. That also makes the two fetches of heads go to two gateways.

## One URL, several gateways

The test with nginx failed once in 54 runs, within its first five seconds, and its message was not kept. Reading for a cause found one
that fits. Behind a balancer the heads come from one gateway and their tiles from the next, which may not have that root yet. A wallet with
one URL had no other to turn to, and failed the call. A test that refuses one tile reproduced that. The wallet now waits out `root_unknown`
for the 3 s that promise 3 allows. We cannot be sure that this was the failure seen.

## Under faults

Sixteen callers through one `wallet serve`, nginx 1.22 and four gateways, on loopback, half of the calls streamed. One run.

| Fault | Calls, all answered | Longest |
|---|---|---|
| None, with the first splits | 207 | 2.1 s |
| SIGTERM, and a restart 8 s later | 442 | 1.3 s |
| SIGKILL, the same | 599 | 11.0 s |
| SIGSTOP for 40 s | 634 | 15.1 s |

The backend ran each call once, and the balance and the audit added up to the deposit. nginx's own cost for each call was not measured here.

## What a sector shows

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

A sector is six bits of the nullifier. It is random for each ticket, and the provider sees the whole nullifier anyway. A look-up
or a free call names a random one. A store node's disk shows each record's sector, which names one likely gateway in every region, and not the region.

With no relay and `{sector}` in the URL, the host name shows the sector too:

| To | Shows |
|---|---|
| The provider | That the wallet uses that URL. A spend at another sector's name shows that its own had just failed |
| The provider's DNS | Which resolver asked for the name just before a spend. Through SOCKS5 that is the proxy's |
| An observer, a resolver or the SOCKS5 proxy | That two connections may be about one ticket. With the provider's records, it narrows the spends that a connection could have carried 64-fold |

The wallet never uses the sector to choose among its URLs, and takes no names from a gateway. Either would let its list of gateways show in where its spends arrive.
