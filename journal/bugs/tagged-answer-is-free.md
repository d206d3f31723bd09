# An answer that began with `<think>` was free

A tester, which is a model, found it, and two gaps in declared success. The tests are in `crates/meter/tests/meter/failures.rs`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A model's plain text that began with `<think>` was delivered for the base fee, and so was a job's long result | Any tag passed for a web page | The tags of models begin no page | `an_answer_that_begins_with_a_tag_is_sold_as_any_other_text` |
| A caller could as well ask for `<html>` | A page was delivered, and cost the base fee | A model's page is withheld, as its short text is | `a_web_page_in_place_of_a_models_answer_costs_the_base_fee_and_is_withheld` |
| A failed job's log with a progress bar cost the reserve | A backspace made it a file, which needs no success | Text may have the controls that terminals heed | `a_text_log_is_judged_by_its_declared_success_whatever_moves_its_cursor` |
| A short log was free if its success had no line end, or was `data: [DONE]` | It counted as finished only after some other event | The success is enough | `a_declared_success_needs_no_line_end_and_no_earlier_event` |

**A wrong first fix** listed HTML's tags, since anyone can prompt for a new one. A tester, a model, was then charged for PHP's error page, which begins with `<br />`.
Once pages are withheld, an unlisted tag gives nothing away, so the short list is the models'. That fix also ended a stream at its first tag, which lost one that a comment only padded.

**A wrong second fix** kept a page's start, dropped its rest, and marked the stream as failed for good. Another tester then got text with a hole in it for the base fee,
and a padded stream that was cut looked whole. Now all of a page waits, up to the size of one event, and nothing is marked until the stream ends.
`text_that_begins_as_a_page_is_sold_whole_or_withheld` and `a_stream_that_a_tag_only_pads_is_sold` failed before that.

**Cost.** An app gets a 502 where it got a portal's page with a 200. So does a model's plain text with no usage that begins with an unlisted tag.
In place of JSON-RPC, images or speech, any tag is still a failure.

**Left.** A job's result that is a web page costs no units unless it reports them, as the manual says. A log with another control byte, or in Latin-1, still counts as a file: `a_log_with_a_byte_that_is_no_text_is_judged_by_its_declared_success`.
