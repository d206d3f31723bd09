# An open bracket in a job's log hid its report

**Found by** a tester, which is a model. Release 0.4.0 has it too.

**How it showed.** After a coloured line of a log, which has more `[` than `]`, a job that reported $0.01 cost its reserve of $1.20, or only the base fee.

**Cause.** The line began a document that never ended. [An earlier fix](withheld-events-and-declared-success.md) ended documents with their events, but only on routes with `success`.

**Fix.** That holds for every job. It costs nothing.

**Test.** `an_open_bracket_in_one_event_hides_no_later_report_or_error`.

**Left.** Plain text has no events, and a line's end cannot end a document, since JSON may span lines: `nor_does_one_in_a_line_of_plain_text`.
