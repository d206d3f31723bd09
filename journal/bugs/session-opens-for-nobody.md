# A gateway opened a session for a caller that had left

A model found it while testing 0.4.0. Script: `closed-socket-fails-next-session`.

**How it showed.** 17 of 48 subscriptions that an earlier app had given up were told that their answer was lost.

**Cause.** An opening lacked the two checks that any other call has before its backend: that the claim still holds, and that the caller is there. So it cost the whole base fee, which tells a wallet that a call ran.
By reading, a thawed gateway could also open a session that the store had refunded.

**Fix.** `Forward::session` makes both checks.

**Tests.** The script shows the second. Freezing the gateways for 15 s during a claim opened no session, with or without the fix, so nothing shows the first.
