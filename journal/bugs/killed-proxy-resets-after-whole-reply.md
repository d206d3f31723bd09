# A killed proxy reset a connection after a whole reply

A tester, which is a model, found this in 0.5.0. An asyncio app lost a reply that had all arrived, and paid again. At a reset, its reader throws away what it has not handed on.

**Cause.** The proxy had each socket reset at its death, so that a cut reply never looks whole. That setting also held between replies.

**Fix.** It holds only from a reply's first byte until its last has been handed to the kernel.

**Test.** `a_proxy_that_dies_resets_a_connection_only_in_mid_reply`.

**Cost.** Two `setsockopt` calls for a reply that is free or a model's stream. Others had them already.
