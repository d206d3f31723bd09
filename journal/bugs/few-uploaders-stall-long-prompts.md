# A few large uploads hold up their relay's long prompts

Found by a model that tested [the new order of uploads](rush-of-long-prompts.md), with `few-uploaders-stall-a-relays-long-prompts`. It is new with that fix, and **still open.** Beside five uploads of 30 MB at 5 MB a second, a prompt of 100 kB waited up to 5.8 s at an idle gateway of 512 MiB. None was refused.

**Cause.** A relay is one source, and room went strictly by age. So its share was taken by uploads that their callers kept waiting, and every later request stood behind them.

**Tried.** Three sizes, which part at 512 KiB and 4 MiB, with each request judged only against older ones of its own size or a smaller. Prompts then took 3 ms beside twenty large uploads.
But a flood of slow uploads got its first steps sooner too, and 5 of another source's 80 requests were refused in `a_source_that_floods_or_dawdles_gets_no_others_request_refused`. So it was taken out again.
The likely cause is that uploads whose room has lapsed grow outside every share. Counting what they hold against their own source is the next thing to try, beside the sizes.

**Test.** `a_prompt_does_not_wait_for_its_relays_large_uploads`, which is expected to fail.
