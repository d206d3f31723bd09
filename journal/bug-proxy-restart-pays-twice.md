# A restarted proxy paid for the repeat of the call that it had dropped

Script: `proxy-restart-pays-twice`, found by a model that tested the real clients. 0.3.0 has it too. The same tester noticed the second case below by reading.

**How it showed.** `serve` was killed in mid-call and restarted at once. OpenAI's SDK saw a reset and repeated the request, and a job of $1 ran twice and cost $2.

**Cause.** The proxy remembers lost answers in memory. The state on disk held the open spend with its request's digest, but nothing looked there.

**Fix.** A proxy that starts puts each recent call that is unsettled among the wallet's doubts, which already make a repeat wait for the store's decision. If the first spend was charged the repeat gets `answer_lost`, and if it never arrived
the repeat is served. A proxy on a port that the system picks does not, or a script that is interrupted under `wallet run` and started again would fail at its first call.

The first version passed over calls that another process still had. A tester, also a model, then restarted the proxy while the old one was draining, and the call that this cut a minute later was paid twice: `overlapping-restart-pays-twice`.
Those now count too, and a process that gets its answer removes the doubt. `nor_does_one_that_started_before_the_last_had_stopped` covers it. The script failed before this change, and that test was not run without it.

**A second way round the guard.** A gateway that loses its backend's reply answers 502 with `x-should-retry: false`. The proxy passed that on as any answer, so `curl --retry` ran the job again. It now expects that repeat too,
except on a model's route, where a failure costs the base fee and a second run does no harm. The first version also refused the repeat of a job that the backend had turned away with a 401, for no charge.
A model that tested it found that, as `unrun-call-refused-as-repeat`, and a 502 that cost nothing is now exempt.

**Tests.** `a_proxy_that_was_killed_in_mid_call_does_not_pay_for_the_repeat` and `a_job_whose_reply_the_gateway_lost_is_not_run_again_by_a_repeat` failed without their fixes.

**Cost.** After such a restart, an app that means to send the call again within ten minutes gets a 502 and then a 400 first.

**Still open.** A call whose refund was saved before the kill leaves no digest behind, as with a download whose ticket came in its head. Its repeat pays again. Knowing it would take another write to disk at the end of every answer.
