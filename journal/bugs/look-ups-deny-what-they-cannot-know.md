# A look-up said `not_spent` where it could not know

Wallets of 0.4.0 got past no other answer, so two cases were left.

| Case | It now gets | Script |
|---|---|---|
| Its epochs have been pruned | 410 `too_old` | `pruned-spend-is-called-unspent` |
| It names no home, and the ticket's may have closed or barred it | `invalid_request`, or `ticket_barred` | `unnamed-look-up-denies-free-run` |

Refusing every look-up with no home lost: those that find a ticket or a running call were right, and clients that follow the last release's manual make them.
A range that reaches into the kept epochs still gets `not_spent`, which speaks only of those. Every wallet asks so about an expired lane, and must get past it.

The wallet takes `too_old` as it took `not_spent`, since its rules never trusted that answer for an expired ticket (F12, F15).
A wallet of the last release does not know the code. It meets it only when it closes or counts a purse that is over a lifetime old, and must be upgraded then.

**Cost.** None.
