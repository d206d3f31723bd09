# Stalled TLS callers, and a large tree, took a gateway past its memory

No script. Suspected by a model after [the same fault in HTTP/2](streams-outgrow-their-count.md), and then measured on real processes.

**How it showed.** 7,000 unpaid callers asked a gateway for the proving key over TLS and read nothing. It grew by 752 MiB and counted 191, so with `memory = "512MiB"` it would have closed none of them.

| One connection of a gateway | Took, KiB | Was counted as |
|---|---:|---:|
| Idle | 13 | 12 |
| A reply that is not read | 20 | 12 |
| TLS, idle | 21 | 28 |
| TLS, half a record | over 44 | 29 |
| TLS, a reply that is not read | 110 | 28 |

A relay's half record took 35 KiB that were not counted. Its other kinds of connection took less than their count. A first measurement with 2,000 connections showed 4 KiB for an idle one, since memory that was freed at the start hid the rest.

**Cause.** TLS was a fixed 16 KiB. But rustls keeps up to 64 KiB that the socket has not taken, and up to 64 KiB of an unfinished message. TLS to a backend in HTTP/1.1 was not counted at all.

The deposit tree could also take a quarter of `memory` beside the callers' half. Floods have taken 1.3 times their count, and an idle gateway takes 84 MiB, so the sum for 512 MiB was 550.
That part is arithmetic: no run had the three million deposits that it needs.

**Fix.** Gateways and relays share one wrapper around TLS that counts its buffers while they are in use. rustls does not say how much of a record it holds, so the wrapper follows the records' lengths on the socket.
A backend's TLS is counted against the call. A connection counts as 20 KiB, or 32 with TLS. Callers get half of what the tree leaves.

**Considered and dropped.** Counting the worst case for every connection would leave room for a fifth as many honest ones.

**Tests.** `what_tls_holds_for_a_stalled_caller_is_counted`, `tls_to_a_backend_is_counted_against_the_call`, `a_connection_is_counted_as_no_less_than_it_takes` and `callers_may_hold_only_half_of_what_the_deposit_tree_leaves`. Each was seen to fail without its fix.

**Cost.** A few additions for each read and write of TLS. An eighth fewer direct calls with TLS fit in the same `memory`, and two fifths fewer without. A full tree takes a sixth of the callers' default room.
