# A specification with a reason for each rule

**The problem.** The manual had 93,000 words. Its 164 numbered rules stood on sixteen pages, most of them in table cells, some of over 150 words. About half gave no reason.
The aim was a specification of 15,000 words in plain sentences, with every rule, limit, wire format and stated weakness kept.

| Option | Outcome |
|---|---|
| Each rule as up to three sentences and a reason, with its rare cases after it | Done. It reads better and is no shorter, since the old cells were already packed, and the reasons are new words |
| Say each fact once | Done. Architecture had the way of a call twice, and the glossary repeated terms that only one page needs |
| Leave values that only tune a node to each crate's `limits.rs` | Done for the store's pings, dials and shared writes, and for a sealed block's layout |
| Move what is tested, and how, beside the tests and the lab | Done. That is 7,800 words, which left `docs/` and not the repository |
| Reach the aim by packing, or by dropping limits and rare cases | Not done. Packing is what had made the old pages hard to read |

**The result is about 46,400 words by `wc -w`, which is three times the aim.** The protocol, notes and the threat model alone have 15,000, nearly all of it formats and what each party learns.
The specification also took over the rules, wire formats and metering of the pages that [the guides](guides.md) replaced. It can shrink much further only with the product.
Groth16, slips and the two kinds of returned payout are the largest parts that only older deployments need.

To find lost facts, a script listed each piece of code, number and rule of the old pages that no new page had, and a model went through the list. That cannot see a fact that was only in words.
A model wrote the missing reasons from the rules around them, so they explain a rule and are no record of why it was chosen.

## What was wrong in the old pages

- Two rules were S25. Masks is now S26.
- H11 and H12 were cited and stood nowhere. They are F16 and F17.
- The signed lists of relays and homes had no format, so another client could not have read them.
- The protocol gave a checkpoint's limit as under 16 roots. With notes it is 40.
- The table of rights at a store node lacked the observer, who may audit.

## A second reading

Another model compared the reasons with the designs, the journal and the code's comments. It mended the 27 below, of 161, and reworded a dozen more.

| Rules | What was wrong |
|---|---|
| W12 | It promised returned money a whole lifetime, which is false after a switch. The reason is that tickets of two epochs mint |
| S6 | Spending a ticket again is harmless. The harm of a false "not found" is that a wallet stops following its money |
| S12 | One voter can rebuild another alone only with three replicas |
| N15, H8 | Both blamed lost regions. But an entry has no note to fix its home, and a home's records are blank |
| T5 | T3 already bounds an instalment's time. No reason for the hour was found |
| N8, H10, O3, O4, S4, S22, D1, F14, M5 | They restated the rule or its effect, and did not say what would break |
| C9, C11, K3, M3, W1, F5, F6, N17, S5 | They explained one clause, and missed the main danger |
| H6, N18, S23 | They could be understood only by someone who knew the answer |

The new reasons for S6, F6, N15 and T5 are still inferred, since no record gives one.

The manual also said that a reference allows only eight payouts, and that catching up from a backup links every call since. Both hold only before notes.
It gave 15 s for a call's wait at a lost home, and double for the store's CPU. Those were the design's guesses, where 25 to 28 s and a quarter more had been measured.

**Repeats were a wrong guess at the length.** A script compared every pair of about 3,400 sentences by their rarer words, and found 266 alike on different pages. Most of the closest hundred were definitions that a guide needs, or no repeats at all.
Cutting repeats, tuning values and accounts of the code took out about 4,000 words of 72,500, most of all from the gateway and the store.
