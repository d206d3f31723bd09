# An app that paused for five minutes lost the end of a paid answer

Script: `long-pause-loses-answers-end`, found by a model that tested the clients. It was caused by [the reset that marks a cut reply](proxy-cut-reply-looks-whole.md). The slow check of a connection's user was another tester's lead, also a model's.

**How it showed.** After a pause of 315 s, answers of 130 to 170 kB ended in a reset at 128 kB. Larger ones were whole. With `Connection: close` the end was lost by 400 s, in 0.3.0 too.

**Cause.** Once the kernel had the last bytes, the proxy took the reply for delivered. Its wait for the next request then timed out, which counted as a broken reply, and the reset destroyed what was unsent.
After an orderly close, Linux gives up a socket that nobody holds.

**Fix.** That timeout is an orderly end. And the proxy holds a socket for as long as the kernel has bytes in it, as it does in the middle of a reply.

It asks about that one socket through `sock_diag`. `wallet run` now does the same to learn whose a keyless connection is. It had read all of `/proc/net/tcp` each time, which takes the kernel alone 0.2 s beside 42,000 sockets.
The trap is that a look-up which finds no connection describes the listener at that address, so the far port is checked.
Another, which a model found in testing: a look-up that names no device misses a socket that is bound to one, so `curl --interface lo` was asked for the key. It now names the loopback device.
`a_socket_that_is_bound_to_the_loopback_device_has_its_owner` failed without that.

**Set aside.** Waiting until the app closes would let idle pools keep the proxy's 2,048 places for ever. hyper's `without_shutdown` would allow a wait before the close, but it is not clear that it flushes.

**Tests.** `an_app_that_pauses_for_long_still_gets_the_end_of_its_reply` runs on a paused clock, and failed without the fix. `only_a_connection_that_is_held_has_an_owner` covers the look-up. No test times it.

**Cost.** Two crates for netlink take the place of `procfs`. Where `sock_diag` is missing, as outside Linux, a closed socket is still left to the kernel, and every client of `run` must send the key.
