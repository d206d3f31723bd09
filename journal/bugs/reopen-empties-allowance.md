# `reopen` emptied an allowance

**Found by** a tester, which is a model, on real processes: `reopen-empties-allowance`.

**How it showed.** Two store disks were lost just after `allow 15`. After `reopen` the holder had nothing, `take-back` brought nothing, and the owner had $5 of $20.

**Cause.** The owner dropped a grant's note once the allowance's page listed it. That page was then the only copy.

**Fix.** A device keeps its last 32 delivered grants, and each visit takes in any that the newest page lacks.

The model now has a store that forgets a chance part of its last pages and records. It showed two more faults, of which a tester had seen the second (F22):

- If a deposit's page was forgotten and its draw was not, any other device waited for that page for ever. So did a visitor, which then wrote the allowance off.
  The draw proves that a page listed the deposit, so a device that still finds none lists it itself.
- A wallet went on filing after a forgotten page, and its words stopped at the gap until the next signpost. `renew` now searches as the words would, and fills each gap.

Saving the whole visitor was not chosen. It would put a holder's false pages into the owner's state.

**Tests.** `purses/model/allowances/forgetting.rs`. All three failed before the fix.

**Cost.** The common purse's record grows by up to 32 notes, which 0.4.0 passes over. Each `renew` reads about a dozen more pages, by which a provider can link it to the wallet's earlier upkeep.

**What is left.** Holders get the money only once the owner runs `renew`, or next visits. A forgotten spend doubles its lane at the provider's cost, as the manual says. That is probably why
a holder still paid after `take-back`, and why `recover` once showed too much. [A forgotten half of a merge](reopen-forgets-half-a-merge.md) has its own note.

## Another device

Only the device that had delivered a top-up kept it, so another that took the allowance back first lost it for good. The owner's pages now carry those grants, after the part that 0.4.0 reads.
A grant costs about 3.5 base fees on each page, until its allowance ends or a visit finds it listed two epochs on. `nor_if_another_device_takes_the_allowance_back` shows it.
