# Relayed calls used up a gateway's descriptors

Script: `relayed-calls-use-up-descriptors`. Found by a model's stress testing.

**How it showed.** With more relayed calls open than the limit on open files, tickets were spent on "no backend could be reached", a healthy backend was marked down, and the admin port fell silent.

**Cause.** The limit counted callers' connections, and assumed one connection to a backend for each. A stream of HTTP/2 takes none of the former.

**Fix.** Connections to backends have a stock of their own, of the same size. A call takes from it before its claim, or is refused as `overloaded`. Idle connections hold a place too, and a thread closes its own to make room.
A call to a pool that is known to speak HTTP/2 needs none. Running out of descriptors no longer marks a server down.

**Test.** `calls_on_a_shared_connection_are_refused_unspent_once_descriptors_run_out`. The fix costs a shared count for each call.
