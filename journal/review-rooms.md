# Trying to mint with rooms

A model that wrote none of it read [the design of rooms](rooms.md), its equations, the gateway's admission and verifier, and their tests. It tried each attack on paper, and ran no code of its own. It found no way to mint.

| Attempt | What stops it |
|---|---|
| Count one old transfer twice: beside a ticket of the old generation, and beside a room with the same key | An offset does not hash its generation, which looked promising. But it hashes the lane's own state, which has `2Y` only in a room. Two rooms of neighbouring generations take transfers under different keys |
| Show a room on another route, with a later floor, after the store has forgotten its first use | Calls and payouts take only plain spends. The built-in route and pages refuse a room, and the bridge has one floor |
| Show a gate to the verifier of ordinary spends, or a plain note to that of gates | Each verifier lists its sources |
| Race two spends of one gate, and join the credit of one to the room of the other | A record has the state and the annex of one spend (N9). Two spends with one state also take equal transfers |
| Have a refund, or a gateway of the last release, add to a room | A refund goes only to place 0, and a signer adds no `Y` to a split |
| Without `S`, choose a public input after the challenge | The challenge covers the root, floor and name. In version 3 the proved epoch follows from the hashed one, and the schedule up to an admitted epoch never changes |
| Without the subgroup checks, wipe out a batch's sum with points of small order | The additions are complete on a curve of odd order, and the decoder refuses `(0, 0)`. A test compares such batches with plain pairings on each engine |
| Without the products `A"` and `D"`, pass a note that no key signed | The gateway's own product stands in the equation, which is the usual keyed check. It still refuses the identity |

**One thing does change.** A wallet that has crossed used to have no gate left. Now it can keep its unused room for a lifetime, so an old key that leaks later lets it fill that. The bound is still its deposits.
