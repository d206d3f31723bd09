# A provider could tag an app in two steps, or have it send an uncleaned body

Script: `header-tag-in-two-steps`, which is what [the fix for header tags](header-tag.md) left open. The redirect was a tester's lead. Both were reported by models.

**How it showed.** The provider listed `x-shard` for replies, gave each app its own value, and then listed it for requests. Apps that echoed it were told apart.
And after a 302 to a JSON-RPC call, a client that sends its body again did so to a route with one price, where the app's own ids are not replaced.

**Cause.** Both guards looked at one moment: the table of today, and the route of this request.

**Fix.** The file `prices` keeps the name of each listed header that an app was handed, and the wallet sends none of those without `--allow-header`. The name is on disk before the header is passed on, and `prices --accept` keeps it.
Going by names leaves paging alone, where `x-next-page` comes back as `x-page`.

A 301 or 302 to a request that the wallet has cleaned reaches the app as a 303, after which no client sends a body. Withholding the `Location` would have lost the address of a result that was paid for.

**Tests.** `a_header_that_the_app_was_once_handed_is_not_sent_back` and `a_body_that_the_wallet_has_cleaned_is_not_asked_for_again` failed before the fix.

**Cost.** One write for each new name, in the new field `handed` of wallet format 3. A provider that honestly moves a header from replies to requests needs its users' `--allow-header`.
While `prices` is damaged or cannot be written, a new header is withheld. An app whose own code copies a tag under another name is still beyond the wallet's sight.
