# What notes cost a gateway

## The problem

With notes and no IFMA, a short call cost the servers 1.77 times as much as in 0.3.1, and p99 went from 22 to 31 ms.

At 5,200 calls a second on an idle Zen 3, a profile gave verifying 1,420 µs of the gateway's 1,906, and the I/O threads 455. A spend takes 634 in a batch of 32, but the mean batch was 4.1.
The [budget of a call](rounds.md) had shrunk the rounds to 3 to 5 ms, and the batches with them.

## What was tried

Each row is one run of `sealed.toml` at that rate, with 12 threads, on a fresh machine of the same kind. Runs of one build differed by up to 12% in CPU and 2.3 ms at p99, so the second row's gain in CPU is not shown. Its p99 was 23.3 to 25.6 in six runs.

| | Servers' µs a call | p99, ms | Kept? |
|---|--:|--:|---|
| As it was | 1,982 | 27.0 | |
| Tickets are signed on threads of their own | 1,875 | 25.1 | Yes |
| And no batch is under eight proofs | 1,563 | 29.8 | No |

A note takes about 200 µs to sign without IFMA, and the store answers in bursts. Each call passes its I/O thread four times, and could meet such a burst each time. With IFMA, all threads together also fill a row of eight sooner.
A paid split into 64 lanes no longer stalls that thread's streams either. The price is that a ticket which follows its reply comes 17.5 ms after it at p99, against 14.2.

Larger batches are a plain trade of 4.7 ms for a sixth of the CPU, and the wait comes first. To take the other side, raise the lower bound in `Batches::verified` to 8.
A gateway that is short of time already gets large batches from its backlog.

## What is left above the floor

| Without IFMA, µs a call | Now | Floor | What stands between |
|---|--:|--:|---|
| Verifying | 1,420 | 634 | A batch's fixed cost of about 1.5 ms is shared by four. The rest is probably cold caches, and two threads on each core |
| Signing | About 250 | 190 | This and the next row are estimates, which share the I/O threads' 455 |
| All else | About 310 | 115 | It includes the store |

With IFMA a busy machine's profile has verifying at three fifths of the gateway, and signing at a tenth. Decoding and hashing are under 2%.

| Not built | By count |
|---|---|
| No subgroup checks of `C`, `T` and `S` | An eighth of a call. It changes rule N1, and needs a review first |
| Taking the multiple of `S` from the doublings of its subgroup check | Nothing: 55 additions of 16 products, against 66 of 12 |

## The relay

| | µs a call | |
|---|--:|---|
| Short calls, four threads | 148 | |
| The same, one thread | 104 | It refused 1,213 calls while the load opened its connections |
| Chat, a connection for each | 3,500 | Three fifths are in the kernel, and no function of ours has over 3% |

So a third of a short call is threads waking each other. Tokio cannot narrow its pool as the gateway narrows its own, and a runtime for each thread would give each its own links, which would sort wallets.
One thread is not the default, since it is slow to take in the wallets of a relay that has died.

A chat is its 155 writes to a socket of its own. Only gathering for longer makes them fewer, and events are already 55 ms late of the 60 allowed. So the relay was left as it is.
A run with nginx in its place gave no figure.

Runs with IFMA, side by side with 0.3.1, were all void: other work kept that machine seven times over its cores.
