# Four gaps in withheld events and declared success

A tester, which is a model, found them in 38e0d0b3 and 9d1cf4c3. The tests are in `crates/meter/tests/meter/failures.rs`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An app timed out while a model started | Heartbeats waited behind a doubtful first event | They keep their place, and the caller gets `: waiting` meanwhile | `a_heartbeat_is_heard_while_the_first_event_waits` |
| A failed job that logged `[DONE] loading` cost its reserve | Any list that began with DONE passed for the line | Lines are matched whole, as sent | `only_the_whole_line_is_a_declared_success` |
| A job that sent its success was free | An open bracket swallowed the rest, or an earlier error outranked it | With `success`, a document ends with its event, and success undoes an error that words have followed | `neither_an_open_bracket_nor_a_past_error_hides_a_declared_success` |
| `{"done":true}` freed an answer for the base fee | A notice ended the doubt | Notices wait too | `a_closing_event_frees_no_withheld_answer` |

The cost: a notice such as `{"detail":"busy"}` behind a doubtful event is withheld with it.

Ending every walker's document at a blank line failed the walker's own test, so only routes with `success` do so.

Left as it was: an error with only `[DONE]` after it is a failure, whatever is declared. The API's own error event still frees the doubtful events before it.
