# 0.4.0 at full size

## The questions

Runs on 32 cores have left two questions that one machine cannot answer.

1. **Does one gateway's share of chat, 5,200 calls a second, hold for two minutes through relays on a real network, and with how much memory?**
   On one machine the relays, the backend and the load take most of the cores, and loopback has no packets to speak of. An earlier try on many machines
   failed at 450 a second for each gateway, and nobody found why. Twelve machines are enough to ask again. If they have IFMA, they also give the first idle figures with it.
2. **Do a call's cost and wait hold at 250,000 sealed short calls a second?** 0.2.0's cost rose by half between an eighth of that and the whole. The servers alone need about 200 cores.
   At that rate, what do callers see when a store node, a relay, a gateway and a region are lost? The small cluster will prove the commands and give the size for this one.
