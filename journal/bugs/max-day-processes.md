# The day's cap let too much through, or nothing

Models found all four. `pay/caps.rs` has the fixes, and the wallet's `caps.rs` the tests.

**`max-day-processes`**, from the first independent check of 0.3.0. Six `wallet call --max-day` at once passed the cap together. It was checked when a lane was
chosen, and other processes see a reserve only when it is saved, a proof later. It is now checked again under the lock that saves it, and the loser plans anew.

**`max-day-hangs`**, **`stopped-upload-blocks-day`** and **`capped-proxy-dead-after-outage`**, from that check, from use as a newcomer, and from testing of the
wallet. One interrupted call made every later one wait for nine minutes and fail. Its reserve filled the day's room, and the cap said "wait" before the
planner, which would have freed it, was asked. A call that waits for the cap now looks up the reserves that no process holds, and cancels those that never
arrived. Not counting them would be wrong, since a relay may still deliver the spend. Signed spends are only looked up, and a payout's reserve no longer
counts, since it is no charge.

Cost: a base fee for each cancellation, which upkeep would have paid ten minutes later, and a wasted proof for a process that loses the race.
