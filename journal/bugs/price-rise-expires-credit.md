# Credit expired after a price rise, or was spent on pages

**Found by** testers, which are models, on real processes: `price-rise-expires-credit`, `price-rise-expires-a-lone-wallet` and `unaccepted-fee-passes-its-cap`.

**How it showed.** After a rise that nobody accepted, each `renew` failed and asked for consent, and a lost device's purse, an allowance or a whole wallet expired.
Where `renew` did work, at a base fee of $0.0099, it paid $0.63 each time, or wrote $0.13 of $1 off as dust.

**Cause.** A merge's first half needed consent, though closing a purse and refilling its head are merges. `renew` reached the common lanes only after all else.
The cap of a cent was on the base fee, and a page costs from 10 to 1,058 of those.

**Fix.** No spend of upkeep needs consent, nor does the grant that follows a recall. Ageing common lanes are renewed before anything can fail. In return the rules know when the
fee is refused (F21): they prepare nothing for calls, drop no lane by that fee, and put dear pages off until the last are three periods old. `allow` asks for consent before it begins.

**Options.** Refusing every spend of over a cent keeps the cap to the letter, but then the words find nothing after a lifetime, and allowances expire. A lower price for pages
protects nobody from the provider, who sets it. So a page can still cost over a cent unasked, but only when credit depends on it.

Judging all dust by accepted fees was not built. By reading, a closing would then list lanes that it can neither move nor drop, on one page after another.

**Tests.** `upkeep_needs_no_consent_and_puts_dear_pages_off`, for which the model's driver now refuses consent, and the three scripts.
`renewals_go_on_under_their_cap_when_the_base_fee_has_risen` now has the same short epochs with notes as without, since a young deposit's page waits.

**Cost.** Merges are paid without consent, at up to 2.5 cents each. A lane that holds less than that cannot be moved at such a fee, and expires on the date shown unless the fee falls.
