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

## Then the words went too

**The problem.** Words still decided whether a job with no report had failed, and its first bytes whether it was a log, a file or JSON. That left four known issues. A result with "error" in it was free. A log that ended in
`[ERROR] …`, or had one control byte, cost its reserve. An open bracket in a log hid a report. Each earlier fix had added a rule, such as one that hashed a job's echo of its own prompt to tell it from work.

| Option | Result |
|---|---|
| Four more rules | The same bytes are a log at one backend and a result at another |
| Read no error events either | A job with fixed units that says `event: error` is charged in full under every older price file |
| Only a stream's last event can fail it | Servers send `job.done` after an error, and their callers would pay |
| **The label gives the framing, any error event frees a job, and only a declaration charges the reserve** | Every doubt goes to the caller, and the operator can remove each |

That replaced about 380 lines with 90. A file has a setting of its own, `unreported_file`, because older wallets refuse a table whose `success` has a new form.

**What it costs.** Under an older price file, a job that never reports is now free where it cost its reserve, and so is one in which a part fails. `provision` asks about both. JSON that is labelled as text is no longer read.

**Left alone.** A model's reply with no usage is still told from a notice by its shape, and is withheld if in doubt.
