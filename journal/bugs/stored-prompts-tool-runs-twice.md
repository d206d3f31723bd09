# A stored prompt's tools ran twice

Script: `stored-prompts-tool-runs-twice`, by a model that tested [the earlier fix](acting-request-runs-twice.md).

**How it showed.** The gateways died while a model worked on a request that named a stored prompt. The wallet paid again unasked, so that prompt's tools would have run twice.

**Cause.** Only the tools in the request's own body counted as acting.

**Fix.** A request also acts if it names a stored prompt or cached content, or has `store` or `previous_response_id`. It then gets `answer_lost`, uncharged, where it was made again.
A request that leaves `store` out still only answers, though a vendor may store its response: nobody has that response's id.

**Test.** `a_request_that_can_act_does_not_only_answer`.
