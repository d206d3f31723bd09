# Letting the operator declare what a meter cannot find out

**The problem.** Three known issues gave wrong bills, and each had survived several fixes.

| Case | Two backends that send the same bytes |
|---|---|
| [Two choices finish with counts of 200 and 240](bugs/second-choice-is-free.md) | One counts each choice, and did 440 tokens of work. One counts the whole call, with 40 hidden tokens between the finishes |
| Two choices finish with 200 and 200 | One did 400. One repeats its total |
| A job's stream ends in good order with no report | One finished. One died behind a proxy |

Since the bytes are the same, no reading of them is right for both. The meter had seven tests for "these counts cannot be the whole call's", a memory of each server's habits for an hour, and lists of English words for a stream's last remark.
Each fix moved the error to another case. A bill also depended on which calls that gateway had seen before.

**Options.**

| Option | Result |
|---|---|
| More guesses | Cannot work, by the table above |
| Always the cheaper reading | A caller gets every choice but one for nothing |
| Refuse several choices, and withhold unreported streams | Loses a feature, and a stream cannot be withheld |
| **The price file says which** | Exact for every backend that keeps to one way. It deleted about 230 lines |

So a model has `choice_counts`, and a route `unreported_stream`. `provision` demands both, since a silent default would be the guess again. A gateway and `dev` load a file without them and take the cheaper reading, so an upgrade stops no sales.

**What it costs.** A wrong `each` overbills, up to the reserve. Three things prove a declaration wrong: a total that falls, one choice's count above its cap, and a closing count below the sum. Those calls get their own `basis` and an alert.
The meter does not switch readings on such a proof, since it would then bill the same backend in two ways.

With `reserve`, a crash that a proxy hides is charged in full. That is a price, so it is one of a call's rates: a wallet refuses a change from `base-fee` until its owner accepts, and a gateway refuses a call that names the old rate.
A stream that ends in `[DONE]` with no report used to cost the reserve, and under an old price file now costs the base fee.

**Left alone.** Words still decide whether a 200 is a failure (`outcome.rs`, `notice.rs`). That doubt goes to the caller, and a report of units overrules it.
