# A provider could tag a wallet with a header

Scripts: `header-tag`, found by a model in the first independent check of 0.3.0, and `header-tag-in-words`, found by a model that read the code and then ran it.

**How it showed.** The provider listed `x-shard` for both directions, and gave each app its own value. An app that repeated the header was recognized on every call.

**Cause.** The wallet sends an unknown header if its value is *plain*. That keeps out an app's own names for its user, but four digits or four listed words have room for
a tag that the provider makes up.

**Fix.** A reply's header is withheld if any route lists it for requests and the wallet would send it on its value. Withholding it from the request instead would change answers, as
for a version that the backend only echoes.

**What is left.** An app can be written to copy a tag into another header or into the body, and a provider can list the two directions at different times. Refusing every
value that a reply has held would stop the first of these and the last, but breaks paging, where `x-next-page: 2` rightly comes back as `x-page: 2`.
[A later fix](header-tag-in-two-steps.md) stops the last.

**Test.** `a_header_that_the_wallet_would_send_back_is_kept_from_the_app` failed before the fix.

**Cost.** An app that reads such a header needs `--allow-header`.
