# A new allowance emptied an older one

**Found by** a tester, which is a model, on real processes: `new-allowance-empties-an-older-one`.

**How it showed.** With $15 of $20 allowed, `allow 18` succeeded just after a rotation, and the first holder fell to $2 for good.

**Cause.** A device makes one grant at a time, and the order took that place before the recall had made anything owed. The grant that was owed then shrank to what was left, and cleared the whole debt.

**Fix.** What is owed displaces an order that has not split yet. A short grant takes only its own amount off the debt, so a later deposit pays the rest.

**Test.** `what_a_change_of_key_recalls_stays_its_holders`, and the script. The fix costs nothing.

**What is left.** Between the recall and the grant, `balance` counts what is owed, and the owner's own calls can use it.
