# A backend's comment ended a stream as if it were whole

Script: `backends-comment-cuts-stream`. A tester, a model, found it in 0.4.0.

**How it showed.** A backend's line `: quietmeter-rest 0` ended the app's stream in good order, at the full price.

**Cause.** The gateway speaks to the wallet in comments, and passed on a backend's that were spelled the same. Those for tokens and estimates could mislead the history too.

**Fix.** As a stream is read from the backend, such a line gets `_` for its hyphen. The length stays, nothing is held back, and wallets of 0.4.0 gain too. It costs one more search for line ends.

**Test.** `only_lines_like_the_gateways_are_changed_however_they_arrive`.
