# A request that can act was run twice

Script: `dead-gateway-runs-model-twice`. The manual of 0.4.0 listed it as a limit, and a model showed it on real processes.

**How it showed.** A gateway died while a model worked. The call was refunded, and the wallet paid again unasked. With a tool that the backend runs, such as one that sends mail, that happened twice.

**Cause.** The wallet took every call on a model's route for one that only answers.

**Fix.** The quote says whether a request only answers. It does not if it has a tool or a feature that the backend runs, a stored conversation, a container or a background job. Such a call gets `answer_lost`, uncharged, as any job does.
A request for text is still made again: its first run was free and left nothing, and the user wants the answer. The script used a plain chat, and now has one request of each kind.

**A refused spend, likewise.** After a 503 a relay can still deliver the spend. The wallet guarded an equal request for ten minutes from the refusal, though the spend might be undecided for longer. The ten minutes now begin at the decision.
A repeat that differs looks like any new call, so no wallet can refuse it.

**Tests.** `a_request_that_can_act_does_not_only_answer` and `a_refused_spend_guards_its_repeat_until_ten_minutes_after_it_is_decided`.
