# `redeem` said "nothing changed" of what it had just done

`redeem-says-nothing-changed` was found by a model that tested [the same fix for deposits](deposit-says-nothing-changed.md).

**How it showed.** When the ledger's disks stalled for 5 s, the only redemption of a voucher printed "already redeemed". No run ever said to pay.

**Cause.** The client repeats a request that times out, and the command reported the repeat's answer.

**Fix.** As for deposits: if the voucher was not redeemed at the start, and a try of this command went unanswered, it says to pay, unless someone else redeemed it in the same moment.
With `--json` the status stays `already_redeemed`, with `answer_lost` beside it, so that no program ever sees `redeemed` twice.

The other commands were read for the same mistake. A repeated void says `voided`, `payouts replay` compares counts from before and after, and `found` and `reopen` decide before they send anything.

**Test.** The script, which was seen to fail, since its case needs a leader that stalls between taking a request and committing it.

**Cost.** One more request for each run.
