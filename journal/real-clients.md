# Real SDKs and a real model server

Until this point every request had been written by our own tests, and every reply by our own simulator.

## The official SDKs

`tests/outside/sdks/run` starts `dev` and `wallet serve`, and gives the SDKs nothing but a base URL and a dummy key: Python
`openai` 3.77.0 and `anthropic` 2.25.0, and Node `openai` 6.49.0 and `@anthropic-ai/sdk` 1.25.0. Node's `openai` 7 needs
Node 22, and the project asks for 20. After each test, every call in the wallet's history must cost exactly what its SDK showed,
and the balance and the audit must equal the deposit less those calls and the base fees.

The sample prices have one input rate, so a cached token billed as a fresh one would have passed. The test sets a second rate.

The product needed no change. The only failure was the test's own guess at the wording of an error.

## llama.cpp

Once, by hand: llama.cpp build 9222 from conda-forge behind `dev --backend`, with SmolLM2-135M-Instruct converted to GGUF, called
by the Python SDKs through the wallet. Rates were 1,000, 250 and 4,000 nano-dollars for an input, cached and output token, and
the base fee was 1,000.

| Call | Reported input, cached, output | Charged |
|---|---|---|
| Chat: whole, streamed, and streamed without asking for usage | 1, 36, 8 | 43,000 each |
| Chat with `max_completion_tokens` 10 | 15, 24, 10 | 62,000 |
| Chat with `max_tokens` 10 and `n_predict` 30 | 1, 38, 10 | 51,500 |
| Chat with a tool on offer, which this model did not call | 13, 24, 8 | 52,000 |
| Completions, whole | 4, 0, 16 | 69,000 |
| Completions, streamed | 1, 3, 16 | 66,750 |
| Responses, whole | 1, 38, 16 | 75,500 |
| Anthropic messages, whole and streamed | 1, 36, 20 | 91,000 each |
| A prompt past the context (400), and embeddings turned off (501) | None | 1,000 each |
| A hang-up after 21 chunks of a stream capped at 2,000 | None | 121,000, by estimate |

Every reported usage was billed exactly, and the audit equalled what the wallet had lost, 889,750. After the hang-up the server was
idle within 0.14 s, having decoded 22 tokens. Neither the metering nor the default prices needed a change.

Two things did not work.

- The `responses.stream()` helper of the OpenAI SDK raised a `TypeError`. This llama.cpp leaves `output_index` out of its events, as
  `curl` straight at it shows. The call was settled, for 77,000.
- Anthropic's `count_tokens` had no route in the default table, and was refused with 404. We feared handing the provider the
  prompt just before the paid call that carries it. Later we listed it at the base fee: a client that counts has chosen to send
  the prompt twice, as each turn of a conversation does, and the count is paid for as anonymously as any call.

## Large requests and many lanes

In the dev profile, on 32 cores with a load average near 70, three to five runs each, against the simulated backend.

| Command | Small | 10.8 MB in one message | 9.7 MB in 190,000 messages |
|---|---|---|---|
| `call --data @FILE` | 274 to 581 ms | 404 to 756 ms | Not run |
| Through `serve` | 59 to 70 ms | 266 to 301 ms | 844 to 1,000 ms |

After the wallet began to rewrite bodies in one spelling, at a load average of 83, the three large cases took 488 to 1,086 ms,
451 to 623 ms and 922 to 2,119 ms. The noise is too great to say how much of that the rewriting costs.

| With 66 lanes | Time |
|---|---|
| `balance` | 52 to 114 ms, against 50 to 76 ms before it asked about [a ticket](old-wallets.md) |
| `balance --catch-up` | 681 to 1,078 ms |

The times include the gateway and the backend reading the body. Nothing was changed for them. The wallet does price a body
twice, once to learn its route, which is the first thing to remove if large bodies come to matter.

## Failures seen in other systems

| Failure | Test | Crate |
|---|---|---|
| A hold outlives a dropped request | `hanging_up_stops_the_backend_and_is_billed_at_any_gateway`; `a_gateway_killed_mid_call_strands_nothing` | gateway; quietmeter |
| A stream ends and is never settled | `a_finished_stream_is_settled_though_the_caller_leaves_before_its_ticket` (new) | gateway |
| One stuck payment stops the wallet | `sixty_three_calls_pass_one_that_is_stuck`, `a_lane_on_a_dead_shard_does_not_block_the_others` | quietmeter |
| Two operations use one counter | `processes_on_one_directory_never_take_the_same_ticket`, `a_spend_is_on_disk_before_a_gateway_sees_it` (new) | quietmeter |
| A restored wallet stays behind | `a_backup_catches_up_by_itself_and_so_does_the_original`, `balance_notices_a_restored_snapshot_by_asking_about_one_ticket` (new) | quietmeter |
| A restart forgets the roots | `every_gateway_takes_the_last_64_roots_from_its_first_answer_on` | quietmeter |
| Many deposits push roots out of the window | `a_rush_of_deposits_leaves_an_earlier_root_in_the_window` (new); `a_root_that_has_left_the_window_still_yields_its_refunds` | quietmeter; gateway |
| A nullifier plus the modulus passes as new | `a_spent_nullifier_has_no_second_spelling` | gateway |
| Leaving before the usage makes a call free | `hanging_up_stops_the_backend_and_is_billed_at_any_gateway`; `hanging_up_before_the_usage_chunk_is_not_free` | gateway; meter |
| The backend reports no usage | `a_reply_without_usage_is_charged_by_estimate_and_counted` (new); `a_stream_that_breaks_overruns_or_reports_nothing_follows_its_rule` | quietmeter; gateway |
| Cumulative counts are summed | `anthropics_counts_are_not_added_up` | meter |
| The backend ignores the field that holds the cap | `the_cap_is_written_in_the_one_field_that_the_backend_reads`, `a_backend_that_ignores_the_cap_is_cut_off` | meter |
| Parallel holds use up a budget | `the_proxy_refuses_pages_keeps_caps_and_queues_for_money` | quietmeter |
| A stream arrives in one piece | `events_are_passed_on_as_they_come_and_without_the_ticket`; `hanging_up_stops_the_backend_and_is_billed_at_any_gateway` | quietmeter; gateway |

Reading the tests against the failures showed four that were only half covered. The test of settling after the caller leaves used a
whole reply and no stream. The "rush" made five deposits one after another. Nothing read the metric for missing usage. And saving
before sending was only implied by the tests that kill the wallet.
