# Recovering a wallet in the page cost fees

**Found by** a tester (a model), with `tests/bugs/page-charges-for-recovery`, which is the test. The command `recover` paid nothing for the same words.

**Cause.** The package's wallet stays running, as `serve` does, and so does upkeep unasked. The first guess was its draw of a purse alone. Without that draw, ten base fees were still paid, and they still were after the second fix.

| What paid | Fix |
|---|---|
| A purse that was drawn ahead of the first call | None is drawn ahead beside another device's purse |
| Upkeep that began during the search | The package searches as the command does, and only then opens the wallet to stay |
| A second signpost, since only its filer counted page 0 as one | Its readers do too |

**Cost.** A further device's first call waits for its draw. Upkeep that is really due is still paid once the page is open, and the history lists it.

**Left.** The page says "Balance, at most" while the lost device's purse is listed, since it cannot know that the device is lost.
