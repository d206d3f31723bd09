# An open bracket in a job's log hid its report

**Found by** a tester, which is a model. Release 0.4.0 has it too.

**How it showed.** After a coloured line of a log, which has more `[` than `]`, a job that reported $0.01 cost its reserve of $1.20, or only the base fee.

**Cause.** The line began a document that never ended. [An earlier fix](withheld-events-and-declared-success.md) ended documents with their events, but only on routes with `success`.

**Fix.** That holds for every job, and for every document once a `data:` has come. At first it held only for one directly behind `data:`, and a second tester's
progress bar began with a carriage return.

**Cost.** A report with a blank line inside its JSON is missed, which 0.4.0 read. No client of event streams can read that either.

**Test.** `an_open_bracket_in_one_event_hides_no_later_report_or_error`.

**Left.** Plain text has no events, and a line's end cannot end a document, since JSON may span lines: `nor_does_one_in_a_line_of_plain_text`.
The second tester also saw `[ERROR] out of memory` cost the reserve, as in 0.4.0: `an_error_in_brackets_is_heeded_as_any_other`.
Searching more text for words would make more good results free, so that was not tried.
