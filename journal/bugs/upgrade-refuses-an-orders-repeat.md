# An upgrade refused the repeat of an order

`upgrade-refuses-an-orders-repeat` was found by a tester, which was a model.

**How it showed.** Release 0.5.0 made an allowance with `--order`, and it was topped up. After the upgrade a repeat of the first order failed, and advised another name, which would have granted again.

**Cause.** 0.5.0 does not [mark the order that made an allowance](order-of-a-top-up-hands-out-the-whole-allowance.md), and an unmarked name passed for a top-up's.

**Fix.** Of unmarked names, the allowance's oldest made it, if its names add up to all that it was allowed. Without that sum, a top-up would pass for the first order once the pages had dropped that. This release marks its top-ups too, so it never guesses about its own names.

**Test.** `the_oldest_unmarked_name_made_an_allowance_whose_grants_all_have_names`.

**Limits.** The repeat is still refused if a grant's name is missing from the pages. If 0.5.0's first order was unnamed and interrupted, and so got its name after a named top-up, that top-up passes for the first order, as it does in 0.5.0.
