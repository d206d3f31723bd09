# A request with 128 keys ended its gateway

Script: `request-with-many-keys-kills-gateways`. A tester, a model, found it in 0.4.0.

**How it showed.** A paid chat with 128 keys and no `max_tokens` aborted the gateway that took it. One wallet ended both gateways for three base fees.

**Cause.** The quote added `max_tokens`. After the claim, the cache's salt was put in by parsing that body again, which now had 129 keys, under `expect("it has been quoted")`.

**Fix.** Nothing is parsed after the claim: [the quote finds the salt's places](prompt-escapes-its-salt.md) as ranges of bytes. For all other such sites, [a panic ends only its call](../confined-panics.md).

**Tests.** `a_request_with_the_most_keys_gets_its_edits_and_its_line`. The `quote` fuzzer now also makes the body that the backend gets.
