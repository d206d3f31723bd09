# Reported tokens were billed twice

Scripts: `cache-billed-twice`, `choices-billed-twice`. Found by testing of the clients, all by models.

**How it showed.** Behind some releases of LiteLLM, a cached prompt paid the full rate too on any turn that wrote to the cache. With `n` above 1, output was billed up to `n` times.

**Cause.** Cache counts were taken to lie all inside the prompt's count or all outside it, but these releases have the reads inside and the writes outside. And any count beside a choice was taken for that choice's own.

**Fix.** Reads that the prompt's details list, and that fit in it, are a part of it. A count beside a choice is the whole call's until the counts fall, stand still while output flows, or lag behind the events.

**Tests.** In the meter, `cache_reads_inside_the_prompt_are_not_billed_again_beside_writes_outside_it` and `counts_of_the_whole_call_are_not_added_up_over_its_choices`. The first version billed too little: see [second-choice-is-free](second-choice-is-free.md).

**Cost.** Where both readings fit, the caller gets the cheaper one.
