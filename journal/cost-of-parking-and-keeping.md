# What parking, the backlog and the other fixes cost a call

[Parking](parking.md), [the backlog](backlog.md), the new rules of billing and [rooms](rooms.md) all touch each call. We timed them together, at e4cd4676, in turn with 1e89b94a on 32 idle cores without IFMA.
Each side ran `quietmeter-lab bench --gateways 1 --duration 10s` with its own lab, three times. No answer was wrong, and no run was void.

| | 1e89b94a | e4cd4676 |
|---|---|---|
| `sealed.toml` at 5,200 a second: the gateway's µs a call | 1,848, 2,028, 1,925 | 1,583, 1,625, 1,653 |
| The store's | 69, 83, 72 | 72, 73, 73 |
| The relay's | 183, 213, 193 | 185, 188, 192 |
| p99, ms | 25.7, 26.9, 25.2 | 24.2, 24.3, 24.2 |
| `paced.toml` at 600 a second: the gateway's µs | 3,949, 3,412, 3,674 | 3,522, 3,468, 4,047 |
| The store's | 311, 308, 343 | 306, 332, 354 |
| The relay's | 4,202, 4,166, 4,362 | 4,135, 4,181, 4,678 |
| p99 of first bytes, ms | 30.0, 29.7, 29.8 | 28.9, 29.2, 29.3 |
| Failed | 0, 0, 0 | 0, 0, **77** |

A short call costs the gateway 16% less. That is probably the verifier, which no longer reads five points and `S`. It may hide a small cost of the rest, since **no change was timed by itself**. Chat's medians are inside the old range.

The run with 77 failures is the only one in which the host withheld the cores for long: 30 s in all, against under 4 in the others. We did not keep their causes, so the host is a guess. [An earlier comparison](cost-of-fixes.md) had the same coincidence.

These callers confirm every answer, so nothing was parked. Callers who never confirm are not in these figures.
