# Unsettled downloads held their wallets up

Models found these. [Settling after delivery](../settling-after-delivery.md) caused them all: a reply at one price used to be settled before its first byte.

| Script | How it showed | Fix |
|---|---|---|
| `download-stalls-wallet-after-rotation` | A feed of sound kept its wallet from crossing, so every other call hung | The gateway settles such a reply at a switch of generations, and the wallet then looks its ticket up |
| `killed-proxy-blocks-downloads-repeat` | A killed proxy's download could neither end nor be stopped, so its repeat got 503 for minutes | It is settled 30 s after its caller has left |
| `quick-download-has-no-cost-header` | A picture had no `quietmeter-cost` | The proxy holds any reply of known length for an app that asks for the cost |

**Cost.** A gateway that dies after it has settled early leaves that download lost and charged.

**Unread downloads.** In `unread-download-hangs-next-call`, a download that was not read kept its reserve from a wallet that has little else. Settling whenever a reader pauses would mend it, and was rejected:
a paused film would be lost and charged at its gateway's death, which is the worse bug. Instead, while a call has waited 2 s for money, the wallet takes up to 128 MiB more of each unread answer, so that it ends and is settled.
That costs memory only in a wallet that is short, and does not help a longer download or another process's.

**Still open.** `feed-holds-up-funded-calls`: a feed has no end to read up to. Settling it when the wallet asks would bring back [the charge for a feed that its gateway's death cuts](dead-gateway-keeps-charge-of-feed.md).
The safe way is to reserve the exact price on a lane of that size. But a wallet cannot know beforehand that a reply will be a feed, so every call of a poor wallet would pay for a split, and its reserve would show that it is poor.

A switch settles no reply any more, since money can [cross in parts](../rooms.md).
