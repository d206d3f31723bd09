# Several providers behind one proxy

**The problem.** A model that tried the product as a new customer needed a directory, a proxy and a port for each provider, and had to add up the histories by hand.

**The choice.** Each provider gets a whole wallet in `providers/NAME`, and the proxy has a counter for each. No stored format changed, and a program of an earlier release opens any of them with `--dir`.

| Option | Why not |
|---|---|
| One secret for all, so one backup | A leak of it, or one provider's bug, would reach all the money. And recovery would need the list of providers anyway |
| Route by each provider's list of models | A provider could list a rival's model, and get its prompts |
| Try the next provider when one fails | The prompt would go to a company that the owner had not chosen for it. Two providers could also link a user by failing in turn |
| One cap for all | What one provider charges would then decide when calls to another stop, which links them |
| Ask every provider for `GET /v1/models` | The questions would leave at one moment. The signed prices already name the models |

**Three ways in which a prompt nearly went to the wrong provider,** all found by asking what falls through to `default`:

- A provider that is added while a proxy runs. `acme/m` would have been a model of `default`'s. So names and pins are read from the disk for each request, and such a call is refused. A proxy with no `providers/` pays one `stat` for that.
- A gzipped body hides its model. It is unpacked before the choice.
- A `Location` of `/v1/jobs/7` leads to `default`, and one of `/rival/…` wherever its author likes. Links are now resolved, and put under their provider's name.

What is left is in the manual: a request that names no model, and a mistyped name, go to `default`. To refuse every unknown `x/y` would break models such as `meta-llama/Llama-3`.

**Cost.** A request that the proxy refuses by itself took 241 to 309 µs of its CPU with one provider, and 336 to 377 µs with two and a pin. At 1 MB that was 3.4 to 3.8 ms against 4.2 to 4.4 ms. The machine was shared and busy, and has IFMA.

**A mistake.** An added provider's 402 advised `quietmeter wallet deposit-code`, which would have funded the main one. Advice now names the provider. And at first only the proxy chose, so `wallet call` sent a pinned model's prompt to `default`. A model that toured the product found that.

**Tests.** `tests/outside/wheel` has the vendors' SDKs pay two clusters by each kind of name, and holds `spending` against the histories.
