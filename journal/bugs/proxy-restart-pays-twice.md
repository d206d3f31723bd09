# A restarted proxy paid for the repeat of the call that it had dropped

Script: `proxy-restart-pays-twice`, found by a model that tested the real clients. 0.3.0 has it too. The same tester noticed the second case below by reading.

**How it showed.** `serve` was killed in mid-call and restarted at once. OpenAI's SDK saw a reset and repeated the request, and a job of $1 ran twice and cost $2.

**Cause.** The proxy remembers lost answers in memory. The state on disk held the open spend with its request's digest, but nothing looked there.

**Fix.** A proxy that starts puts each recent call that is unsettled among the wallet's doubts, which already make a repeat wait for the store's decision. If the first spend was charged the repeat gets `answer_lost`, and if it never arrived
the repeat is served. A proxy on a port that the system picks does not, or a script that is interrupted under `wallet run` and started again would fail at its first call.

The first version passed over calls that another process still had. A tester, also a model, then restarted the proxy while the old one was draining, and the call that this cut a minute later was paid twice: `overlapping-restart-pays-twice`.
Those now count too, and a process that gets its answer removes the doubt. `nor_does_one_that_started_before_the_last_had_stopped` covers it. The script failed before this change, and so does that test with the change switched off.

**A second way round the guard.** A gateway that loses its backend's reply answers 502 with `x-should-retry: false`. The proxy passed that on as any answer, so `curl --retry` ran the job again. It now expects that repeat too,
except on a model's route, where a failure costs the base fee and a second run does no harm. The first version also refused the repeat of a job that the backend had turned away with a 401, for no charge.
A model that tested it found that, as `unrun-call-refused-as-repeat`, and a 502 that cost nothing is now exempt.

**Tests.** `a_proxy_that_was_killed_in_mid_call_does_not_pay_for_the_repeat` and `a_job_whose_reply_the_gateway_lost_is_not_run_again_by_a_repeat` failed without their fixes.

**Cost.** After such a restart, an app that means to send the call again within ten minutes gets a 502 and then a 400 first.

## An open spend is not a waiting app

That fix took the state's open spends for the calls whose apps would come back. A tester, a model, found three ways in which the two differ.

| Case | What happened |
|---|---|
| The repeat has a new multipart boundary or JSON-RPC id (`restart-pays-twice-for-form`) | Its digest differs from the spend's, so it was paid for |
| A download's ticket came in its head | No spend was open, so its repeat was paid for |
| The app had hung up, or had the start of a model's stream, and the refund was not yet collected | Its next call, an honest one, got 502 and then 400. The fix above had caused this |

**Fix.** The proxy keeps a small file in `locks` for each paid call while its app waits: the request's likeness, the spend's digest, and whether the answer has begun. The file goes when the reply ends or the app leaves, and stays
when the proxy is killed or cuts its calls off. The next proxy goes by those files alone. It doubts only the spends that they name, and finds a repeat by its likeness, as a running proxy does.

**Why not in the state.** The end of every answer would need a synced write, and a kill just after a hang-up would outrun it. These files need only outlast a process, so they are not synced.

**What they reveal.** Whoever reads the directory can test a guess of a request that is under way, as the digest in `state` already allows. One that a killed proxy left is deleted by its repeat, or by a proxy that starts over ten minutes later.

**Tests.** `nor_is_a_repeat_under_a_new_json_rpc_id_paid_for`, `a_download_that_was_settled_before_the_kill_is_not_paid_for_again` and `a_call_that_its_app_has_left_or_a_begun_stream_may_be_made_anew` all failed without the fix.

**Cost.** Each paid call through the proxy hashes its request once more, and makes, appends to and deletes a file. If an old proxy is still passing on an answer, an identical request to the new one is refused once.

## A refund that was collected before the restart

A tester, a model, ran `wallet balance` between the kill and the restart (`balance-hides-dropped-call`). That settled the spend, so the next proxy had nothing to doubt, and took a note with no answer and no doubt for a call that was never charged.

**Fix.** Whoever saves the refund of a charged call that it did not itself just send marks one waiting note with that digest as answered, unless a doubt already carries the charge. It does so while it holds the state, so a proxy that starts
meanwhile gets the doubt or the mark. `a_dropped_call_is_known_after_a_command_has_collected_its_refund` failed without this.

**Why not a doubt.** An app that hung up and asked anew has a live note with the same digest. A doubt would then refuse its next call. A mark goes with the note, and counts only for another proxy.
Nor is every note without an open spend taken as charged, since that would refuse the repeat of a call that never arrived.

**Cost.** Collecting such a refund lists `locks` once. A call that gets its own ticket does no more than before. A killed proxy of 0.3.0 leaves no note, so its repeats are paid for, as they were in that release.

## Later finds

The notes missed [the tail of a download](restart-pays-twice-for-short-download.md), [a call that was waiting for money](restart-pays-twice-for-queued-call.md) and [an answer that the old proxy had lost](restart-pays-twice-for-cut-in-drain.md).

**How it ended.** The notes and doubts gave way to [one state machine](../paying-once.md), which also holds across a crash.
