# The web wallet lost paid answers, and told its user wrong things

A tester, which is a model, found these in Chromium with 0.5.0. The last was a known issue.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The relay was away for 120 s. The page had a sixth of its answer, charged all of it, and said that sending again pays again | The wallet had left the answer to a repeat, and the page made none | It repeats by itself until it has the answer or the user stops it, each answer at its own random moment | `page-collects-after-outage` |
| With no gateway, a call that never ran was called lost. "Pays again" also stood above "Cost $0.00" | Every `answer_lost` had one text | While it repeats, the page says that the provider cannot be reached. The text for an answer that is gone says nothing of money, since its cost stands beneath it | The same |
| A reload before the first word charged for unseen text, and the question was gone | A bookmark comes only with the answer's head | Each question has an `Idempotency-Key`, by which the new page [collects what the old one left](../one-record.md). A question with no answer returns to the field | "so it does if the reload comes before its first word", in `tests/outside/browser` |
| Fetching from other devices was announced at $0.000025, and cost $0.000123 | The page named the least that a purse costs, and each tab has one | It gives the range, and counts tabs | None. It is a text |
| A call whose refund could not be stored showed no cost | A receipt was made only after the save | A refund ticket that has passed its check gives its receipt, though the save has failed | `page-loses-answer-to-quota` |

An exact price for fetching cannot be had. We measured 32 base fees for a purse of about 9 lanes, and 82 for one of about 25. Another device learns how many there are only by looking them up, which is what links them.

**Cost.** A question whose first try never ran is paid for when the provider returns, if its tab is still waiting.
