# The page showed an expired code for good

**Found by** a tester (a model), with `tests/bugs/page-offers-expired-code`, which is the test.

**Cause.** The page [kept the code itself](page-offers-lost-wallets-code.md), with no date.

**Fix.** The wallet gives a code again only in the first half of its life, so that a slow payment still arrives in time. An older one can still be paid. It costs one more code every 15 days at most.
