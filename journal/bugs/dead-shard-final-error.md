# A dead shard was a final error behind a relay

`dead-shard-final-error`, found by a model in the first independent check of 0.3.0.

With its shard down, a relayed call got 502 `answer_lost` and no advice to retry, though every gateway had refused it. A relay could deliver a refused spend
later, so the wallet first cancels the ticket, and that needs the same dead shard.

Just answering 503 would let the held spend run beside the app's repeat. Binding the repeat to the same ticket is not enough either: upkeep may collect that
spend's refund first, and the binding would be gone. So the wallet saves a *doubt* (`core/delivery/doubts.rs`), with the request's digest and the ticket, for
ten minutes. The doubt stays, with the charge, if that spend turns out to have run. An identical request has the ticket decided first. Only a call whose every
offer was refused inside the seal gets the 503.

Tests: `a_call_whose_shard_is_down_may_be_repeated_and_runs_once`, which takes the place of one that required the 502 and also has the relay deliver all
that it kept. The delivery model now repeats such calls behind its hostile relay.

Cost: a new field in the state, and one more look at the state for each call. An identical request stays with the dead shard for up to ten minutes. A relay that
replays can add one run if the repeat differs or is later than that.
