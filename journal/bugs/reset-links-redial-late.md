# After a cut that reset connections, a gateway dialled up to 1 s late

Suspected by a model that tested the core, from reading the code.

**Cause.** Only unanswered dials were repeated eagerly. Refused ones backed off to 1 s, which could make a cut of 5 s outlast the running calls' leases.

**Fix.** For 6 s after a link is lost, a refused dial is repeated within 250 ms.

**Test.** `refused_dials_are_repeated_soon_for_as_long_as_a_cut_is_borne`, which fails without the fix.

**Cost.** A node that has just died gets about twenty more dials from each peer and gateway.
