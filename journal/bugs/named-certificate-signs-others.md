# A server's own certificate was taken for an authority

Scripts: `named-certificate-signs-others`, found by a model in the first independent check of 0.3.0, and `backend-certificate-signs-others`, found by a model that read the code and then ran it.

**How it showed.** A gateway's certificate, marked `CA:FALSE`, was named with `--ca`. Its key could then sign a certificate for a third party's relay, and the wallet accepted that.
Relays and a gateway's `ca_file` had the same hole.

**Cause.** All three put every named certificate among the roots, and a root's own constraints are never checked.

**Fix.** One verifier, in the new crate `trust`, serves all three. Only an authority becomes a root, and any named certificate is good as itself, for its names and dates.
A self-signed certificate of X.509's first version cannot be marked, and stays an authority.

**Tests.** `a_servers_certificate_vouches_for_no_other_and_a_relay_follows_its_file` failed before the fix. `only_an_authority_vouches_for_others` covers each marking.

**Cost.** A private authority whose certificate lacks both `CA:TRUE` and [`keyCertSign`](root-without-constraints-refused.md) must be made again. A self-signed server certificate that is renewed on the same key must be named anew.
