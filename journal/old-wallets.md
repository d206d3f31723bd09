# A wallet that cannot know that it is old

A copied state file gives itself away by its inode. A restored disk snapshot does not, and neither does an original
whose copy was used. Both were safe, since they catch up at their first spent ticket, but `balance` showed the old
figure until then, with no hint. Nothing on the machine can tell, so the store must be asked, and every nullifier that is
asked about is later spent in plain view.

| Option | Why not |
|---|---|
| Ask about every lane | Always right. The provider gets a set of nullifiers with one owner, and so links the next call of each lane |
| The same, then burn those tickets on built-in calls | A fee and a proof's delay for each lane after every `balance`, and each burn is followed at once by its call |
| Catch up after each reboot, by the boot id | The same batch at every reboot, and it misses file-system rollbacks and used copies |
| Ask about the largest lane and one working lane | This nearly won. But the largest lane's ticket seldom changes, so a script that polls `balance` would tie every call to that one nullifier |
| Look up by a prefix of the nullifier | Private and always right, but the store would have to serve ranges, to anyone, at every gateway. Not built |
| Ask about one ticket | Chosen. One look-up ties no two spends together |

## Making one look-up enough

One ticket helps only if any other copy must have spent it. The planner used to pay from the smallest lane that covered
the reserve, which differs from call to call. Now, when nothing is in flight, it pays from the *sentinel*: the largest lane
after the bulk. That depends on the lanes alone, so all copies agree on it. If it is too small then so is every other small
lane, and the bulk is split. The sentinel is then turned beside the split, for one more base fee and no more delay.

`one_look_up_tells_a_wallet_whether_it_is_an_old_copy` runs 2,000 bursts of 1 to 9 calls, with reserves from $0.001 to $1,
and puts the wallet back after each.

| Planner, and the ticket asked about | Wrong balances |
|---|---|
| Smallest lane first, asking about the lane used last | 805 |
| Sentinel first, without the extra turn | 32 |
| Sentinel first, with it | 0 |

A burst of 64 from one deposit still costs 64 base fees, and calls made one at a time from one lane still cost none.

## What is left

- The sentinel can change without being spent: by a top-up, by a refund that was out when the snapshot was taken, or by
  merging idle lanes. With several lanes no single look-up is certain. So `balance` reports `exhaustive: false`, and in
  text it names `--catch-up`. Spending is safe either way.
- The look-up shows when the owner of one later spend ran `balance`. Just after a deposit, that is a timing hint from the
  deposit to the first spend, which waiting before the first call used to hide. Skipping the look-up for a new deposit would
  make `balance` wrong for the simplest old wallet of all, one with a single lane, so it is made and the manual says so.

## Why no default can be always right

We came back to this to make `balance` right by default, and found that P2 rules it out. Take a snapshot with two idle lanes, A and B,
and a wallet that asks about A alone. In one history nothing happened after the snapshot. In another, A's shard was down, and a call was
paid from B. The disk and the answer about A are the same in both, and the balances differ. The same goes for B, so a sure answer needs both
look-ups, which is what P2 forbids.

| Way out | Why not |
|---|---|
| Never spend B until A's spend is accepted | Every call then waits for the one before to be accepted, and one shard that is down stops the wallet |
| End each burst with a built-in call on one fixed lane | A fee and a public mark at the end of each burst. It still misses a copy that was killed first, or whose shard was down |
| Keep the last spend outside the disk too, in `/run` | It sees a rollback only until the next boot, and a restored snapshot nearly always boots |
| Blind the look-up | The store would still see the record's key now and at the spend. Hiding it takes private retrieval over every record |

So the default stays private, and says when it is not sure. `a_snapshot_from_mid_burst_is_never_wrong_and_sure_of_it` sizes what is left,
with snapshots from the middle of bursts of 2 to 9 equal calls. One look-up missed 7 of 300 when the wallet did nothing after the burst, and
none once it had made 1, 10 or 100 more calls. Every miss was reported as not exhaustive, and catching up was exact.
