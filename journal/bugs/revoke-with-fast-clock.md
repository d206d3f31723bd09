# One `revoke` with a wrong date spoiled the name's next certificates

Script: `revoke-with-fast-clock`. Found by a tester of the operator's tools.

**How it showed.** After one `revoke billing` on a machine whose date was a month ahead, no new certificate of billing worked for that month.

**Cause.** A revocation names a time and can never be taken back. One field of a certificate said both when it becomes valid and where it stands against revocations,
so a certificate that escaped the revocation was not valid yet.

**Fix.** The two are parted where they differ by over half a day. The certificate begins now, and its subject's `generationQualifier` gives the time of issue.
That opened a hole: a copy of the directory with no record of such a certificate would revoke through today, change nothing and report success.
So a revocation now always passes the name's last one.

**What was rejected.** Refusing a `revoke` whose clock is ahead of the ledger's. It must work with no ledger, and would not mend a slip that has been made.
Working the time out from `notAfter` needs no new field, but would let an older certificate with a longer life escape its revocation.

**Test.** `a_revocation_with_a_date_far_ahead_spoils_no_later_certificate_or_revocation`, seen to fail without either half.

**Cost.** Nodes of 0.3.0 do not read the field, and refuse such a certificate as they refused the old kind.
