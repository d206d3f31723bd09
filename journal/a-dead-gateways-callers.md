# A dead gateway's callers

## The problem

[On many machines](rehearsing-the-full-size.md#faults), new calls' p99 was 1 to 1.8 s from the sixth to the eighth second after a gateway had died. That is when the leases of its 5,900 streams end.

I rebuilt the scene on twelve shared cores with IFMA. Two gateways and two relays carry 600 slow chats a second, each of 19 s, with `persistent` callers. One gateway is lost with about 5,600 streams. Each row is one run.

| The gateway is | p99 of new calls, second by second from the sixth, ms | Run |
|---|---|---|
| Frozen, with 32 calls on a connection | 29, 30, 31, 29 | Valid |
| Frozen, with a socket for each call and relays of one thread | 272, 233, 498, 725 | Valid, but the load was late in just those seconds |
| Killed | 477, 1,958, 1,556, 934, 709 | Void |
| Killed, with the change below | 38, 1,155, 733, 602, 340 | Valid |

## What it was not

- **The sweep.** A frozen gateway's leases end just the same, and its callers do not yet know. Refunding them all took the three store nodes a quarter of a core-second, and the first row shows nothing of it.
- **Signing their tickets,** which I blamed next. It is dear, but the rise stayed when it had left the I/O threads.

## What it was

The lab's caller looks a cut call up until the store has settled it, and then throws the ticket away. So a new call takes that lane, and is told `already_spent`. That was 611 calls in the last run, a fifth of those seconds' calls.
By then the relay is a [suspect source](paying-callers-first.md), since resumes and look-ups pay nothing. Such a source gets only 200 refusals of `already_spent` or `in_progress` a second, and each waits for up to 2 s. By reading, the look-ups had filled that line.

A wallet keeps the ticket, so **this rise is most likely the lab's.** `ask_after_loss = true` makes its callers collect theirs. Both of my runs with that were void, on an overloaded machine, so no run has yet shown the rise gone. I left the default, since several fault scripts run on it.

## What is the product's

| Found | Now |
|---|---|
| Each found ticket was signed alone on an I/O thread. That came to about 410 µs, so a full gateway's 52,000 callers would cost its neighbours' I/O threads 21 s | One thread signs them in batches of whatever has come, at about 100 µs. A source has 64 places there, so a flood waits behind itself, and can take one core at most |
| A suspect relay's paid calls wait in line with its unpaid requests, before they are opened and again after. With time to spare that line is empty: p99 was 121 ms in the second after the kill, and then 29. On an overloaded machine it was 2 to 4 s, while proofs and claims took under 0.1 s | Open |

The paid tickets' own signers were the other place for the first. They would have needed a second queue, or a flood of look-ups would make paid tickets late.

For the second, a look-up that finds a record could count as no waste. But one ticket can be looked up without end, and opening those requests would then go unrationed.
A living gateway forgives one request for a row in five seconds. Doing so for a dead one's calls needs a table of recent nullifiers, or a ration of forgiveness for each source. Neither was tried.
