# `spending` omits what open allowances have lately spent

`spending-omits-open-allowances` was found by a tester, which was a model.

**How it shows.** An agent spends $1 of an open allowance, and the owner's `spending` totals a few fees. It has the $1 once the allowance is taken back.

**Cause.** It takes what may be left in allowances off the grants. That is an upper bound from the holders' last pages, and no `balance` follows their calls.

**It is open.** Counting whole grants as spent would be as wrong the other way. The command now says how much more may have been spent. A fix needs the owner to follow the holders' purses without stopping them.
