# The page did not say that an answer was cut, or that a stopped one had a cost

**Found by** a tester (a model), as a lead with no script.

**Cause.** The page read no `finish_reason`. A receipt belongs to a reply, so a call that is stopped before its reply begins has none.

**Fix.** A cut answer says so. One that was stopped early or lost points to the history, as a resumed one does. None of these three shows its amount in the chat. It costs nothing.

**Test.** "an answer that is cut at its limit, or stopped before it begins, says so" in `tests/outside/browser`.
