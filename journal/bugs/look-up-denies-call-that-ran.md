# A look-up said `not_spent` of a call that was running at its home

Script: `look-up-denies-call-that-ran`. The lab's load first showed it, when a region was cut off, and the checks were then loosened to excuse it. A model that listed the promises raised it again.

**Cause.** A call starts on its home's grant, and look-ups and final refusals asked only the spread shard.

**Fix.** When the spread shard has nothing, the gateway asks the home (H8). A look-up holds only a nullifier, so it may name its home in a header, and otherwise every open home is asked.

| Option | Verdict |
|---|---|
| The home in the query | Gateways of 0.4.0 refuse a query that they do not know, and ignore a header |
| Always ask every home | One lost region would fail every look-up of an unspent ticket, and a recovery makes thousands |
| Refund from the home's record | It is blank (H2), so there is nothing to sign |
| `ticket_barred` for every caller | A wallet of 0.4.0 takes that for a failed look-up, and never cancels. So only a look-up that names its home gets it |

The wallet names home 0. It asks only what was charged, and learns from a cancel whether a call ran (F18).

**Tests.** The script. The lab's bench, `chaos` and `promises` now name the home, and none excuses `not_spent` after a run any more.

**Cost.** A look-up with no header that finds nothing asks each home too, and is refused as `shard_unavailable` while one is silent. That includes the look-ups of 0.4.0's wallets.

**Left.** Such a look-up still says `not_spent` of a free run whose gateway died before its second claim left, or whose home has closed. For the second, no record exists anywhere.
