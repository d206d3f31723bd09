# A crossing sent a new deposit to a lost deposit's gate

**Found by** a tester (a model), with a script. A new $10 and a cent of a lost $20 went to that gate together, and stayed there. Release 0.4.0 does the same.

**Cause.** The crossing took the smallest gate that fits, among all that the page lists. Money at such a gate would also have held up the next crossing for ever.

**Fix.** Gates whose leaves the wallet has found in the tree are filled first, and a crossing does not wait for unfunded lanes. See [the rule](../old-and-new-money.md).

**Tests.** `a_later_deposit_stays_free_through_rotations`. A copy from the words can still be stuck, so `a_copy_from_the_words_takes_a_later_deposit_through_a_rotation` is expected to fail.

**Cost.** Such a wallet may use more gates, at a few base fees each.
