# Setting the date gave the package a new daily cap

**Found by** a tester (a model), with `tests/bugs/date-resets-packages-daily-cap`, which is the test. Each step of a day ahead and back allowed `maxDay` once more.

**Cause.** JavaScript's steady clock stops while the machine sleeps, so the package took any step of the date for a sleep.

**Fix.** On Linux, Node.js now goes by the machine's uptime and its boot id, as the command does. No format changed.

**Left.** A browser has no such clock, and cannot tell a sleep from a new date. Ignoring both would hold a laptop to yesterday's cap.
The provider's epochs cannot stand in: one lasts a day and drifts from the calendar, so waiting for its turn would hold the cap for up to a day too long. A date from a gateway would be the word of the party that the cap guards against.
`nor_does_the_date_age_a_time_where_no_boot_has_a_name` is expected to fail.
