# Two commands took the wrong branch when run a second time

Scripts: `prices-differ-needs-secrets`, found by a tester of the operator's tools, and `dev-backend-sells-nothing`, found by use as a new user would.

**How it showed.** With `secrets/` offline, `provision` asked for the authority's key if the bundles already had the prices, which is the usual case of the alert PricesDiffer.
And `dev --backend` on a directory that had run the simulated backend sold only `sim`.

**Cause.** `provision` took "no price changed" to mean "something else must have". `dev` wrote prices only for a new directory.

**Fix.** The part of a bundle that needs no secret is now worked out apart (`Draft`), so `provision` can compare it with what is there. With unchanged prices it succeeds
if the bundles, the list of relays and the certificates are all current, and otherwise asks for `secrets/` as before. A digest of the inputs would have been less code,
but is one more format, and a directory of 0.3.0 lacks it. `dev` writes the prices anew if the file is gone or is the simulated backend's to the byte, and otherwise names it.

**Tests.** `unchanged_prices_need_no_secrets_unless_something_else_waits_for_them` and `a_real_backend_replaces_the_simulated_ones_prices_unless_they_were_edited`,
each seen to fail without its fix.

**Cost.** None.

## More that a resumed `dev` got wrong

Script: `dev-sends-key-to-new-backend`, found by a later tester of the operator's tools. A new `--backend` was sent the last one's API key. A resume also undid `payouts off`, and
`--simulate` was taken in silence beside a real backend. A key is now kept only for the URLs that had it, payouts are turned on only at the founding, and that flag is refused.
Test: `a_resume_sends_no_key_to_a_new_backend_and_leaves_payouts_off`, seen to fail without the fix. A directory of 0.2.0 now needs `payouts on` once.

That left payouts off if the first start was interrupted after the founding (`interrupted-dev-has-no-payouts`, found by the next tester). An empty file now marks a first start until it has finished. Only the script shows that.
