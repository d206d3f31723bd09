# When open links fell silent, a deposit took 9 to 21 s

Script: `silent-links-hide-deposits`. Found by the first independent check of 0.3.0, which was a model's.

**How it showed.** When a firewall forgot the open connections and let new ones through, a new root reached gateways after about 9 s and relays after 21, where 3 are promised.

**Cause.** A call to the ledger timed out after 1.5 s, but the next took the same dead link until heartbeats ended it. A relay never dialled while its link was open.

**Fix.** A node's client dials anew when a call times out and no answer has come for 500 ms. Asking for a whole attempt's silence would often cost a second attempt, and with it the promise. If the dial fails, it goes on with the old link.
That stays open in any case, since a node that is only slow drops its work when a link closes. A relay dials beside a link that has been silent for a second, and the old one keeps its calls.

**Considered and dropped.** Quicker heartbeats would make a new node drop its idle links to an old one during an upgrade.

**Tests.** `a_client_dials_anew_beside_a_link_that_has_fallen_silent` and `a_silent_connection_is_replaced_long_before_its_calls_are_given_up`.

**Cost.** A handshake, and one spare connection, whenever a peer stalls for that long.

## It came back

A tester of the core, a model, saw roots take 3.2 to 3.5 s in a record of this fault, and a new wallet was told `insufficient funds`. The script allows 5 s for a busy machine, so it still held.
The fix for [far gateways](far-gateway-never-sees-roots.md) had raised the wait for heads from 1.5 s to 4 s, and a call that is under way stays on its dead link.

Now the first question stays open, and after 1.5 s the nodes are asked again: for 100 ms, which marks a silent link as doubted, and then on a new one. Going back to the short wait would have made far gateways drop answers that were on their way.
`a_watcher_whose_links_fall_silent_hears_of_a_root_in_time` took 4 s in ten tries of ten without it. It costs two more small messages for each watch at round trips over 0.75 s, and nothing otherwise.
