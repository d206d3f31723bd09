# Cheap calls starved a dear one

`dear-call-starves`, found by a model that used the wallet as a newcomer would.

The queue kept order only among calls with one reserve. While agents made cheap calls, each took the money that the last had freed, and a dearer call that the
wallet could afford failed after nine minutes.

Once a call has waited 5 s, cheaper ones that came later wait behind it. Strict order would let one call that waits for an hour-long stream stop all
others. So they are held back only if it could be paid without the money of calls that began before it, calls that have run for over two minutes, and signed spends.

Test: `cheap_calls_do_not_starve_a_dear_one`.

Cost: money lies idle while it gathers for the dear call. The order holds within one process.
