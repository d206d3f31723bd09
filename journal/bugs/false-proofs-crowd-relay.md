# False proofs from a relay's users got its other users refused

Scripts: `false-proofs-crowd-relay`, `relay-filled-by-refusals` and `relay-filled-by-waiters`. Found by the first independent check of 0.3.0 and by a reading of the code, both by models.
The test `a_flood_of_false_proofs_gets_no_honest_call_refused_and_leaves_no_address` also failed on busy machines.

**How it showed.** That test passed on two cores with three spinning processes on each, and failed 4 times of 4 with eight. The honest call's refusal said "short of time for proofs".

**Cause.** An address got each of its 64 turns back after 100 ms, so it could send 640 calls a second however few the gateway verified. A gateway cannot tell a relay's users apart, so their one queue overflowed for all.
Separately, the refusals of false proofs waited up to 30 s in any number, even for callers who had left, and filled the relay's streams.

**Fix.** A turn now also lasts until the gateway has judged the call. The relay asks `GET caught-up`, which is answered once that address's earlier sealed requests are verified or refused. All waiting calls of a link share one question.
So an address has at most 64 unjudged calls at a gateway of any speed. A wait that anyone can cause, as for an unseen root, does not count. A refusal stops waiting when its caller leaves, and at most 8,192 wait for one source.

**Considered and dropped.** Marking a heavy address's calls would tell the gateway something about their sender. Waiting for the reply would limit an honest address to 64 slow calls at once. A header that reports the backlog comes too late when the gateway stalls.

**Tests.** `an_address_gets_no_turn_back_until_the_gateway_has_caught_up`, `a_question_waits_for_earlier_requests_and_not_for_later_ones` and `only_so_many_refusals_of_one_source_wait`. The flood test is unchanged, except that it prints the refusal. With eight spinning processes on each of its two cores it now passed 9 times of 9.

**What that left.** `relay-filled-by-waiters` no longer filled the streams, but on a loaded machine up to 14 of 196 honest requests were still refused, each with "no time for another call". A swamped relay refused every address alike.
It pauses an address that causes 128 reads, but this flood sends 32 requests in each read.

Now an address with under 64 open requests is spared while most open requests are those that others have beyond 64. A crowd of light users is shed as before, since it soon is the majority.
Counting each request as a read was dropped, since it would pause a busy office's address for a second. The script then had no honest request refused in three runs, where four of six had failed.
`a_relay_that_a_few_addresses_swamp_refuses_only_those` came with the rule. Only the script shows the effect.

**Cost.** A new route, which a gateway of 0.3.0 answers with 404, to the old effect. A link with slow calls carries about ten small requests a second more. A turn lasts up to a round trip longer.
