# A call was offered a spent ticket of a closed purse

**Found by** seed 2041 of the books' storm in the wallet's model. It was not seen on real processes.

**How it showed.** A slot took over another's records, with a purse that it had itself closed, and offered one of its spent tickets for a call. That links the call to the closing.

**Cause.** A purse that the slot does not list may be too new for it to know, or closed. It was taken for new.

**Fix.** After adopting such a purse, calls wait until the slot has caught up, and it drops the purse if that is still unlisted.

**Test.** `a_closed_purse_is_not_adopted_again`, which also fails without the wait.

**Cost.** Those calls wait for a page and a look-up. If chores are failing they do not, and can then still be linked.

## While upkeep fails, and after a restart

Calls waited for the catching up only as long as no job had failed, and the wait was not saved. Either way the spent ticket was offered after all. A device now works out at its start whether it holds a purse that no known page lists.
If it cannot catch up, each lane of that purse makes a built-in call before it pays, which costs one base fee. `nor_does_it_pay_for_a_call_after_a_restart_or_while_pages_cannot_be_read` shows both.
