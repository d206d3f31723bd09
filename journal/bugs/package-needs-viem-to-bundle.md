# webpack could not bundle the package without viem

Found by a model that tried to break [the fix for viem's errors](package-transport-stalls-event-watch.md), which caused it. No release had it.

**How it showed.** webpack failed on a page that only imported `Wallet`, since it could not resolve `viem`.

**Cause.** It takes an import for optional only inside a `try`, and ours had a `.catch`.

**Fix.** A `try`.

**Test.** The tester's script was run by hand, before and after. It is not among the tests, which would need webpack for this alone. **Cost.** None.
