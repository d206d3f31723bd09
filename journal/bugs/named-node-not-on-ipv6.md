# A node with a DNS name listened on IPv4 alone

Script: `named-node-not-on-ipv6`. Found by a tester of the operator's tools.

**How it showed.** In a cluster whose names have only IPv6 addresses every node ran, nobody reached any, and `found` said to start them.

**Cause.** `Address::listen` took "every interface" for `0.0.0.0` unless the address itself was an IPv6 literal.

**Fix.** A node with a name listens on `::` wherever such a socket also takes IPv4, which one call asks the system. Elsewhere it listens as before.
Gateways and relays already counted a mapped IPv4 caller by its IPv4 address.

**What was rejected.** Resolving the name and following its family. A node's own resolver need not know its public name, and a name with both families
would still be deaf to a peer that has only IPv6.

**Test.** `a_node_with_a_name_is_reached_by_every_family_that_the_machine_has`, seen to fail without the fix. It replaces an assertion that pinned `0.0.0.0`.

**Cost.** The port is now open on IPv6 too, which a firewall for IPv4 alone does not cover. The changelog says so. With `net.ipv6.bindv6only=1`, IPv6 names still need `bind`.
