# Half of an erased sealing key stayed in a gateway's memory

Found by a model that [checked the promises](../record-against-promises.md) by searching the memory of running nodes.

**How it showed.** In three runs of four, a gateway held one or two copies of a key's X25519 half after the key had left the ring, against R4. They were gone a period later.
The ML-KEM half never stayed, and nothing opens without it, so calls were at risk only if ML-KEM falls.

**Cause.** The scalar's 32 bytes lay inside the key's own struct. That wiped itself when dropped, but each move before then left a copy, on the stack or in the vector that a ring's keys are collected in.
Work on the curve copies it to the stack too. Such copies last until the memory is used again, which is why they came and went. An [earlier review](../review-sealed-calls.md) knew of those on stacks, and its test left them out.

**Fix.** The scalar lives on the heap, and 32 KiB of the stack are wiped after a key is made, read or used. Copies in the processor's registers are beyond this.

**Test.** `crates/seal/tests/erasure.rs` searches its own process. Without the fix it found two copies of a key that had opened nothing.

**Cost.** One wipe for each batch of sealed calls that a gateway opens.
