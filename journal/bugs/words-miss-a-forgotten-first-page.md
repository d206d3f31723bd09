# After `reopen`, the words found no page

Rank 2. 0.4.0 has it too.

**Found by** the recorder (`promises reopen`), and by a tester, which is a model: `reopen-and-rotation-leave-balance-too-high`.

**How it showed.** The store forgot a wallet's page 0, and its owner ran `renew`. The words then showed the whole deposit as exact. Once they had paid, they began a second series of pages, and the first device kept money `elsewhere` after their `gather`.

**Cause.** `renew` files a signpost in place of page 0. But a device with a bound on its secret's age reads only page 0 until that bound is a lifetime old, and the words' bound is the deployment's first epoch.
The model gave restored devices no bound, so they read the signposts and it saw nothing.

**Wrong guesses.** That `renew` had filed nothing, and that the refilled store nodes disagreed about the page. Restarting the recorder's kept cluster, and listing each wallet's reads, showed neither.

**Fix.** A search that knows no page also reads the signposts since that bound (`search` in `purses/search.rs`), in the same round trip.

**Test.** `a_renewal_leads_a_young_copy_past_a_forgotten_first_page`.

**Cost.** One more read for a new wallet that has no page yet, and up to nine for the words.
