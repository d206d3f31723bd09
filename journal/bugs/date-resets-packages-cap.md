# Setting the date ahead reset the package's daily cap

In a browser, and in Node.js outside Linux, no clock but the date outlasts a page or a program. A new date looked just like a sleep.

| Other clock | |
|---|---|
| The epoch | It lasts a day and does not turn at midnight, so an honest user's cap would reset up to a day late |
| The sealing key's number | It counts hours, but drifts, and stands still while the ledger does |
| **The relay's date** | Chosen. A relay's own replies now carry it, in a header that pages may read |

The day ends only once both dates say so. So a relay alone cannot end it, and one of the last release changes nothing. Tests: `nor_does_the_date_end_it_where_no_boot_has_a_name` and the script `date-resets-packages-cap`.

**Cost.** 77 bytes in a relay's own replies, and none in a call's.
