# Chaos stalled healthy links on a busy machine

Script: `chaos-cut-stalls-bystanders`. Found by the first independent check of 0.3.0, as a test that failed by chance.

**How it showed.** `calls_go_on_while_relays_are_struck_and_keys_turn_over` blamed a relay that it had not cut, when the machine had many sockets, even closed ones.

**Cause.** To apply a cut, the lab's proxy must know which node opened a connection. It read all of `/proc/net/tcp` for that, up to four times, and held the link meanwhile.
With 250,000 sockets this took seconds, and every link of a node that had any cut waited for it.

**Fix.** The proxy asks the kernel for that one socket, through `sock_diag`. No limit, timing or seed of a test changed.

**Test.** The script, which makes the sockets in a network namespace of its own.

**Cost.** None in the product. The lab now spells out one netlink request of 72 bytes.

Two more checks failed by chance, and were mended with it. `a_running_proxy_follows_each_choice_of_way` counted connections, which the proxy's scheduled fetches also open.
It now knows the call by its size. And `tests/outside/debian.sh` downloaded by the machine's stale package lists, so it now fetches its own.
