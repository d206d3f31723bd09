# A small wallet failed a waiting call, after closing its purse in a circle

`small-wallet-fails-waiting-call` was found by a tester of 0.5.0, which was a model.

**How it showed.** Twenty apps made calls of mixed sizes from a wallet of $0.03. With no fault it filed some fifty pages in 10 s, and then gave a call that it could afford a final 500.

**Cause.** A purse had just been drawn for one large call, and its lane was still being made. A later and larger call found the money lying there, and had the purse closed. The first call then drew it again. After eight rounds the later one was turned away as stuck.

**A wrong guess.** The tester and the fixer both took it that later calls were drawing what had been closed. Holding those back changed nothing: 121 of 29,829 calls were stuck in the model, against 108 of 30,048. A trace showed that the rival was always an earlier call.

**Fix.** No call has this device's purses closed while a lane is being made for an earlier one. That wait is one built-in call long. The model then has none stuck of 32,571, in the same number of steps.

**Test.** `a_later_call_does_not_close_the_purse_that_was_drawn_for_an_earlier_one`, on 100 seeds. It stands in for the script, which showed the bug in about one try of two.

**Cost and limits.** None for a wallet that has enough for its calls. The script's wallet fails no call in six tries, but still files 33 to 46 pages in 10 s, since its largest calls each need nearly all of its money.
