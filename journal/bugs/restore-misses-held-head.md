# A restore by the manual signed heads that contradicted earlier ones

Scripts: `restore-misses-held-head`, `saved-heads-old-checkpoint` and `saved-heads-set-old-epoch`, found by a model that tested the operator's tools, and `restore-old-heads` and
`restore-drops-switch`, found by the first independent check of 0.3.0, also by a model. The last row below came from [a reading of the code](../review-money-and-leaks.md).

Each time `restore` exited 0 and `status` was healthy, and then wallets halted or good codes were refused. The common mistake was to take the newest head in hand for the last that the lost ledger had signed.

| Script | What was missed | Fix | Test |
|---|---|---|---|
| `restore-misses-held-head` | A gateway shows a head only once it has the tiles. It kept one back from `restore`, and showed it later beside the restored ledger's own at that height | Gateways serve their whole window at `/quietmeter/v1/held-heads`. No gateway has that head's last tile, so `restore` falls back on the tile of an earlier head | `a_head_whose_tiles_a_gateway_never_got_is_restored_too`, and `the_tile_of_an_earlier_head_serves_where_no_gateway_has_the_newest_one` |
| `restore-old-heads` | Billing is told an index only once a root holds it, so an index beyond the heads proves a later head | It refuses without `--forget-later-heads`, which can now be combined with `--heads` and `--gateway` | `an_index_that_no_head_accounts_for_is_refused` |
| `saved-heads-old-checkpoint` | The checkpoint moves 30 s after the last root | Every restore moves it to the newest root | `a_restored_head_follows_any_checkpoint_that_its_root_may_have_had` |
| `saved-heads-set-old-epoch` | Saved heads counted as knowing the epoch | Only a running gateway's do | `without_a_running_gateways_heads_nothing_is_served_until_the_store_nodes_tell_the_epoch` |
| `restore-drops-switch` | A switch at the end of a survivor's log was dropped, and the tick that began its epoch was kept | The later ticks go with it, and the store nodes then tell the epoch. A switch that the gateways' notices have is kept | `a_switch_that_is_not_known_to_be_committed_takes_the_later_ticks_with_it` |
| None | `Hurry` was taken as proof for every earlier notice, also a second `rotate`'s | It proves only switches up to its own epoch | `hurrying_one_switch_says_nothing_for_the_next` |

**What does not work.** The check of indexes alone would have turned the first script green, and left the fork where billing's answer was lost too. Nor can a restored ledger sign a head that is sure to follow unknown ones:
each root needs a new deposit, and a wallet may hold any height up to their number.

**Cost.** One more public route. With saved heads, gateways cannot start and deposits wait until the store nodes have shown. A gateway of 0.3.0 still keeps such a head back. Saved heads that are too old go unnoticed if billing has no index beyond them.

**Later** the cause went, with this fix and its tests: [the keepers hold the deposits](../keepers-hold-deposits.md).
