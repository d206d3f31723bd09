# A second provider replaced the first one's list of models

`second-provider-replaces-defaults-models` was found by a tester of 0.5.0, which was a model.

**How it showed.** After `wallet add`, `GET /models` got 200 and an empty list while the default provider answered 503, or with a list of another shape.

**Cause.** The proxy made a list of its own in place of any reply that it could not add the other providers' models to.

**Fix.** It makes one only if there is no default provider, or after a 404. Every other reply or refusal passes, with its headers.

**Test.** The script.

**Cost.** While the default provider is down, the others' models are listed only under their own base URLs.
