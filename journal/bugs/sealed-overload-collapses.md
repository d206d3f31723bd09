# Under overload, calls queued without limit and were charged after their callers had left

Scripts: `sealed-overload-collapses` and `large-requests-wait`. Found by the first independent check of 0.3.0 and by a reading of the code, both by models.

**How it showed.** A gateway that was offered too many sealed calls refused none. Its relay gave them up, and the gateway claimed and charged each one seconds later. A paid large call waited 16 s behind large bodies whose senders had gone.

**Cause.** In each round of its tasks a thread reads many requests and opens eight, so its rounds stay short and it does not look swamped. The queue between had no bound. Nor had that for large bodies, and nothing looked for a hang-up before the claim.

**Fix.** While 256 sealed requests wait and the oldest has waited 500 ms, three in four are opened only to be refused inside their seals, where a wallet believes it. Past 4,096 they are refused unopened.
A request leaves the queues for opening, for large bodies and for proofs when its caller does, and a large one also after 20 s. Once its batch has begun it is waited for, since a claim must be settled.

**Considered and dropped.** Refusing every late request serves nobody once refusing alone takes all the time. A short queue that refuses outside the seal would turn a stall of the machine into what a wallet takes for a broken connection.

**Result.** With a quarter of a core for 3,000 calls a second, 26,280 were refused, and none was lost or charged without an answer.

**Tests.** `a_queue_that_is_long_and_late_sheds_requests_and_still_serves_some`, `a_request_leaves_the_queue_with_its_caller_or_once_it_is_late` and `a_caller_that_has_left_before_the_claim_keeps_its_ticket`.

**Cost.** An allocation and a few looks at the caller's connection for each call.

## What that left

The script was still marginal, with a p99 of 4.6 to 5.6 s against 5, and beside fifteen other scripts 2,205 calls were spent without an answer. Spinning processes on its cores did not
bring that back. Stopping the gateway for 2.8 s at a time did: 2,853 calls were spent with no answer. A build that timed each stage, at both ends, showed where calls waited:

| Where | Longest | Why | Fix |
|---|---|---|---|
| In the kernels' buffers, across a stall | The stall | The relay gave calls up after 2 s, but its resets lay behind megabytes of requests. The gateway woke and ran those first | The relay [gives no call up](relay-stall-loses-paid-answers.md). Callers still do, so a gateway that has been silent for 1.25 s pings, and claims nothing until the pong, which comes behind every reset |
| In the queue of proofs, across a stall | The stall | What was known of the caller was older than the stall | A proof that has waited 500 ms goes back to its call, which looks again and claims by itself |
| In the kernels' buffers, under overload | 3 s | Refusing alone took all of the gateway's time, and the relay sent on | A link whose pong is half a second overdue takes only 256 calls, and after that pong only as many as it got through |
| At the relay, for room on the connection | 11 s | Heads and pings pass bodies that wait, so the link did not look late. Up to 16,000 could wait | Only 256 may, once that has lasted half a second |
| In the queue for opening | 1.7 s | Each served call had waited for all the refusals ahead of it | A late queue serves its newest and refuses its oldest |
| For the store's answer | 2 s | The script's stops starve the threads that mostly sleep: the store's client got 79 ms of 10 s, and each I/O thread 1,000 | [Below](#the-stores-client) |

**Wrong guesses.** The runtime's own queue never held a call for more than 0.2 s. Having the I/O thread yield its core after each refusal changed nothing.
With only the limit for an overdue pong, whichever link had just caught up was sent the calls of all four, and the p99 stayed at 5 s.
A plain deadline before the claim was dropped on paper: every pause of a busy machine would have refused honest calls, and the gateway cannot see the time in the buffers.

**Result.** With stops of 2.8 s, no call was lost or spent without an answer. In ten runs of the script's own load, on a machine with a load of 150 to 220 on 32 cores, the relay lost no call.
Two runs had about 50 spends without an answer, probably claims that timed out and were refunded in full.

The p99 of those runs was under the script's 5 s in five, and 5.3 to 9.5 s in the others. The gateway's quarter of a core was shared with builds, and no run was made on an idle machine.

**Tests.** `a_call_that_its_relay_gave_up_during_a_silence_is_not_claimed_and_any_other_is` and `calls_do_not_pile_up_in_front_of_a_gateway_that_is_behind_with_its_reading` failed before.
`a_queue_that_has_fallen_behind_serves_its_newest_requests` and the two in the relay's `backlog.rs` came with their code. Only the runs with stops have shown a late proof's second look.

**Cost.** A clock is read for each write on an HTTP/2 connection and a few times for each call. After a silence, calls wait a round trip to their relay. A gateway that falls half a second behind
with over 500 calls a second on each link has some refused by its relay. A caller that leaves while its claim is on its way still pays just under the base fee, which no look can prevent.

## The store's client

In three slow runs, 7,000 to 16,000 claims took over a second, and up to 6,800 ended as `shard_unavailable`. Every other queue refused when it was late, and this one took 16,384 jobs however late.

**Fix.** A spend is refused as `overloaded`, unclaimed, while 256 jobs are under way and the client's thread has left one untaken for 100 ms. Going by the oldest claim would let one dead shard refuse the others' calls.

**Result.** On three cores of a busy machine, the script's p99 was 2.5 to 3.4 s in six runs. Without the fix it was 2.9 to 6.8 s in seven, of which four took turns with those.

**Test.** `a_client_is_behind_only_while_its_thread_leaves_a_crowd_of_jobs_untaken` came with its code. Only the script shows the effect.

**Cost.** A lock for each batch of claims, and a look at a count for each call. In the runs that took turns, a tenth fewer calls were served in all.

## Refusing took all of the time

On an idle machine p99 was still 1.9 to 8.2 s. That refusal comes after the seal is opened, and opening 3,000 a second is the whole quarter of a core. So the client stayed behind for as long as it was behind.

**Wrong guess.** I first had the relay send a gateway only twice as many calls as it takes, judged by its plain 503s. Alone, that changed nothing: p99 was 8.1 and 3.5 s, and the gateway still refused 58,000 of 60,000.
Those refusals were sealed, and the relay took them for answers.

**Fix.** While the client is behind, requests are refused unopened, which the relay can see. It counts short and longer requests apart, so that a gateway which is full of chat still gets its resumes.
It ignores refusals of requests over 64 KiB, which a caller can cause at will. The spares' rule was not reused, since it aims at one refusal in 33, and a gateway's queues grow long again at so few.

**Result.** With both, in four runs with Groth16, p99 was 2.5 to 3.4 s. The gateway refused 21,000 and the relay 30,000, and 32,000 to 35,000 calls were served, against 26,000. Four runs with notes had 1.9 to 2.8 s. The second change was not run alone.

**Test.** `a_gateway_gets_twice_what_it_takes_and_all_again_soon_after_it_has_room` came with its code.
