# A relay that was set up or renewed by the manual reached no gateway

Scripts: `renewal-strands-relay` and `nginx-relay-cannot-reach-balancer`, both found by a model in the first independent check of 0.3.0.

**After a renewal.** The provider's relay is given the gateways' own certificates, and read them only at its start. All looked well until the gateways next restarted, and then it
could reach none. It now follows that file, and `--ca` too, as it does its own certificate. A bad file leaves the earlier trust in place.
The second half of `a_servers_certificate_vouches_for_no_other_and_a_relay_follows_its_file` shows it.

**With nginx.** Before 1.23.4 nginx offers its upstreams at most TLS 1.2, and the manual's balancer takes only 1.3. Every request got 502, with both logs off.
`ops/relay-nginx.conf` now names both versions. The script stays as the test, since it runs the settings that the manual prints.

**Cost.** A site that sets `proxy_ssl_protocols` in the same block must take its own line out.
