# A damaged proving key left no page at all

**Found by** a tester (a model), with `tests/bugs/damaged-key-cache-shuts-page`, which is the test. The secret and the state were whole.

**Cause.** The store read all files in one request, which one damaged blob failed. The first key could be fetched again only by `repair`, which the package lacks. And the page had no screen for a wallet that does not open.

**Fix.** Files are read singly, a cache that cannot be read counts as missing, and the package fetches a missing key. Any other unreadable file stays an error: taking a passing failure for an empty file could destroy the history.
The page then offers to try again, or to remove the wallet and use the words, which `page-has-no-way-out-of-damage` tests. Running `repair` unasked was rejected, since it also forgets evidence against a provider.

**Left.** The package does not go on from a damaged state's spare, so that costs the history.
