# The name of a top-up handed out an older allowance

`order-of-a-top-up-hands-out-the-whole-allowance` was found by two testers of 0.5.0, which were models.

**How it showed.** An owner topped a $10 allowance up by $2 with `--order january`, and later ran `allow 2 --order january` for another agent. That said "made allowance 1 of $2.00" and wrote the old file, whose new holder spent $5.
The reverse was wrong too: a top-up under the name of the order that had made the allowance added nothing, and succeeded.

**Cause.** The common pages kept an order's name, amount and allowance, but not whether it had made that allowance. An order with no `--to` matched any of that name and amount.

**Fix.** The pages keep that bit, and an order of the other kind is refused as one of another amount is. Devices of 0.5.0 read and copy the same pages, so the bit had to go where they copy it and do not look: the epoch of the ticket
that a name's entry holds, of which only the lane is used, as a counter. The format is unchanged.

| Other way | Why not |
|---|---|
| No bit: an order made the allowance if its amount is all that was ever allowed | After any top-up, a script's repeat of the first order would be refused. It is kept only for names that 0.5.0 wrote |
| Hash the kind into the name | 0.5.0 would not find this release's names, and would grant twice |

**Test.** `the_name_of_a_top_up_never_passes_for_that_of_a_new_allowance_nor_the_reverse`, across two devices.

**Cost and limits.** None for a call. If 0.5.0 made an allowance under a name and it has been topped up since, a repeat of that first order is [known by its age](upgrade-refuses-an-orders-repeat.md), or else refused. The refusal gives the number, for `allowances --export`.
