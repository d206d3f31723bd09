# Private ports listened on every interface

Scripts: `admin-on-public-address`, found by the first independent check of 0.3.0, and `strangers-close-billing`, found by a reading of the code and then a run.

**How it showed.** With `admin` at a private address, anybody read the takings at the public one, and 64 idle connections stopped `status`. Setting `bind` to the public address
moved even a loopback `admin` there. 300 idle connections to each ledger machine stopped 9 of 9 deposits.

**Cause.** `admin` and `billing` shared the rule of the public port: every interface, or `bind`. Billing also gave out its 256 places before TLS, and kept each for 20 s.

**Fix.** Both listen at the address that they name. Where that is not the machine's own, `private_bind` names the interface.
Billing now accepts through the same `Door` as the node ports: the oldest unfinished handshake gives way, and only a caller with a certificate takes a place.

**What lost.** Falling back to `bind` or to every interface when the address is not local would have kept hosts behind NAT working. It would also open the port whenever a
private interface comes up after the node. So the node stops, and its error names the setting.

**Tests.** `bind_moves_neither_the_admin_nor_the_billing_port` and `connections_that_show_no_certificate_keep_no_deposit_out`. Both failed before.

**Cost.** An upgrade step for hosts behind NAT or in containers, and for those whose `/etc/hosts` maps their own name to loopback. The last kind starts, and logs a warning.
A tester of the fix met the first kind before the changelog had the step (`upgrade-stops-node-behind-nat`).
A check that asked `localhost` must now ask the named address. The admin port still has 64 places, for those who can reach it.
