# `provision` took settings on which no gateway starts

No script. Found by a tester of the operator's tools, who read the code.

**How it showed.** A TLS key of another certificate, a backend's URL with a user name or a query, and `ca_file` beside `http://` were all provisioned.
The gateway then exited at its next start, which may be weeks later.

**Cause.** Each file was checked alone, and the URL by a looser rule than the gateway's.

**Fix.** `provision` pairs the key with the chain by the library that will serve them, and the topology refuses the other two.

**Tests.** `a_tls_key_of_another_certificate_is_refused`, three rows of `a_wrong_setting_is_refused_with_its_line`, and the first case of
`a_pem_file_that_a_gateway_could_not_read_is_refused`. Each was seen to fail without its fix. One older test used a made-up key, and now has a real one.

**Cost.** None: no such topology ever served a call.
