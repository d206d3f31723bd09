# A relay took a line that had been cut for a full one

Found on [many machines](../rehearsing-the-full-size.md): when a region came back after a cut of 30 s, its relays refused up to 930 of 1,120 chats a second for 10 s, at 60% of their capacity.

**Cause.** During a cut every connection lags, so the relay set a limit on open calls for a line that carries nothing. Its calls had ended by the time that the line was back, so the limit began at 64 and grew by 4% five times a second.
That is by reading, and the rule's own model then refuses 83% for 10 s. The run did not record which limit had refused, since a [rush](../rushes.md) replaces the message.

**Fix.** The limit goes once the line carries four times what it was thought to.

**Test.** `a_line_that_was_cut_has_room_as_soon_as_it_is_back` let in 421 of 2,500 calls without the fix. The cut was not repeated on real machines.
