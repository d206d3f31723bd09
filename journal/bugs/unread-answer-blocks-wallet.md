# An unread answer kept its lane

`unread-answer-blocks-wallet`, found by a model that tested the wallet.

`wallet call ... | less` blocked every other call for as long as the pager was open. The refund ticket is at the end of the answer, and the lane's lease
was kept until that had been read, though the store had settled the call long before.

Reading ahead into a buffer would only move the limit, and would leave the proxy and the library as they were. So an answer now gives up its lease once
nobody has asked for its next piece for 5 s (`pay/unread.rs`). Whoever needs the lane looks the ticket up, as after a call that was dropped. That is safe only
once the reply has begun: before that, a refund collected by another process would look like a spend that was never charged.

Test: `an_answer_that_is_not_read_does_not_keep_the_only_lane`.

Cost: a timer for each open answer. If another process collects the refund first, the history lacks that call's counts of tokens. A process that is
suspended runs no timer, and needed [a fix of its own](suspended-call-blocks-wallet.md).
