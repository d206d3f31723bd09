# Prices rose without consent, by settings that are no rate

`lowered-tier-raises-price-unreported` and `unreported-file-raises-price-unreported` were found by a tester of 0.5.0, which was a model. It saw the last case once.

| The provider changed | The same call then cost | Cause |
|---|---|---|
| A tier's `above_tokens`, downwards, or the usual rate up to the tier's | Five times as much | Only the highest rate that a prompt's bound could meet was compared. At a token for each byte, that was the dear tier's under both tables |
| `unreported_file`, to `"reserve"` | $1.20 for $0.000001 | It had no rate, as `unreported_stream` has |
| A model's `unreported`, to `"full-price"` | $0.081 for $0.000006 | The same |

**Fix.** [`finer_rates_for`](../../crates/meter/src/table/finer.rs) adds rates to those that a wallet compares. Each range of lengths that the prompt could have, and that has its own rates today, is held against the lowest accepted rate within it.
The charge for a file or a call with no report is a rate too, which is zero unless it is the whole reserve. So under `"full-price"`, a setting that only enlarges the reserve is a rise as well. `wallet prices` lists both.

That file also takes a route and a model apart field by field, and says of each why it is or is not compared. A new setting does not compile until it has been put there.

**What was not done.** A request names its rates to the gateway, which closes the minute before a wallet has a new table. The finer ones are not among them: a gateway takes an unnamed rate for zero, and would refuse every wallet of 0.5.0.
So a running proxy can pay such a rise for up to a minute, within its reserve. Comparing the rate at the prompt's likely length would have been simpler, but only the provider's tokenizer knows that length.

**Tests.** `no_rise_hides_below_the_dearest_tier` and `nor_in_what_is_charged_for_a_reply_with_no_report`.

**Cost.** None while the table is the accepted one. After a change, a long prompt can be refused for a rise that only a shorter one would have paid, until `prices --accept`.
