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

## Without the header

Two more gaps were found by reading, and closed.

- Such a look-up skipped a home that had only just closed, while a second claim could still be on its way. It is now refused for those 5 s, as one that names the home is.
- A second claim to a near replica waited up to 40 ms for company. If the gateway died meanwhile, only one replica had it, and a look-up could miss it until the sweep.
  It now leaves at once, which costs some batching (`the_second_claim_of_a_call_that_has_started_waits_for_no_company`).

**What cannot be fixed** is a free run whose second claim never arrived (`unnamed-look-up-denies-free-run`). Take two histories: in one the call ran and its region burnt, and in the other the request was lost on its way there.
Every surviving machine is the same in both, and the look-up does not even say which home the ticket has. So both get one answer, as does every unspent ticket of those epochs.

That answer must be `not_spent`. The manual of 0.4.0 defines it as "not charged", and its wallets cancel or recover a ticket after no other answer, so anything else would freeze their money.
The same holds where a living home knows of the run: only the message can say so. A client that wants to know names the home, and gets `ticket_barred`.
