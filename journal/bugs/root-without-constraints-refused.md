# A private root with no basicConstraints was refused

Found by a model that tested the fixes to the wallet's guards. [One of them](named-certificate-signs-others.md) caused it.

**How it showed.** A root whose `keyUsage` says `keyCertSign`, and that has no `basicConstraints`, passes `openssl verify` and worked in 0.3.0. With it as `--ca`, a wallet refused the servers that it had signed for.

**Cause.** Only `CA:TRUE`, or X.509's first version, made a named certificate an authority.

**Fix.** `keyCertSign` does too, where there is no `basicConstraints`. `CA:FALSE` still wins over it, and a certificate with neither is still good only as itself. Relays and `ca_file` share the code.

**Tests.** `only_an_authority_vouches_for_others` has the three new markings.

**Cost.** None.

## The reverse

A model that read this code noticed that `CA:TRUE` still won over a `keyUsage` that lacks `keyCertSign`. `openssl req -x509 -addext keyUsage=digitalSignature` makes such a certificate for a server, whose key could then vouch for any name.
`openssl verify` refuses what it signs, and now so does `may_sign`. The new case in `only_an_authority_vouches_for_others` failed without that. An authority that was made so must be made again.
