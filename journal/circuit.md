# The shape of the circuit

A prototype with stock gadgets had 12,323 constraints without the salt, which needs a domain of 2^14.
The prover's time is nearly all sums of points, one term for each full-size variable and one for each point of the domain.

## Could it fit 2^13?

Counting on paper: the path is 14 hashes of 300 constraints, 4,200. The spend's own four hashes and ranges are about 1,400.
Each refund ticket, with the cheapest fixed-base multiplication I knew, is about 2,300. That is about 10,200, so no. Sharing
hashes between the path and a signature would have fitted on paper only at the price of a statement nobody could review.

But `p - 1` is divisible by 3, so a domain of 3 · 2^12 = 12,288 exists and needs only a three-point base case in the FFT. That made
constraints on bits free, up to 12,288, and changed what to minimize: not constraints, but variables that are not 0 or 1.
The statement has 10,753 constraints, salt included.

## Choices

| Piece | Taken | Instead of |
|---|---|---|
| Membership | The node is one of four children: a product of differences, 3 constraints, no index | Index bits and a selector. The position is never used |
| Hash widths | 3 and 5 only, the two with published vectors for this field. Ticket and salt share a word | Width 4 for the pad, with parameters nobody else has confirmed |
| Challenge | 128 bits, and the nonce point's `u` alone: one permutation | Both coordinates and the key: two. The key is bound through the tag, for nothing |
| Point addition | Montgomery form, 3 constraints | Complete Edwards, 6: about 760 more full-size variables |
| Table look-up | All products of three bits: 4 constraints, no full-size variable | Signed digits: 2 constraints, but a full-size variable, and a challenge encoded in a way of its own |
| Constraint library | Our own trait of three methods | bellman or arkworks, which build linear combinations on every proof. Not measured here; the prototype's witness took 14 ms |

Montgomery addition is unsound when two points share an `x`. The usual fix is an argument about digit
ranges, and mine failed for the top window, because the group's order is 7.25 · 2^249. Starting the sum at the point of
order two needs no argument about digits at all: the sum and the addend are in different cosets.
The same analysis found that `u · y = x` leaves `u` free at the identity, so the circuit inverts `y`, and the wallet's own check refuses such a
signature too.

## Cases considered

- **No transfer** is `to = 0, sent = 0`, with no flag in the state. If a wallet does send money to ticket 0, that ticket can take it, once.
- **One refund ticket under both C2 and C3** is allowed: they count different fields.
- **A deposit to a ticket past index 0** counts for that ticket, once. Nothing needs it to be a first ticket.
- **Malleability.** The circuit accepts `z + r`, but signatures are private there and credit is keyed by nullifier. The wire form has one encoding.
- **The salt of a ticket that is read** must be range-checked, although no amount is taken from it. Otherwise a prover tries salts until the state
  opens to more, which takes some 2^31 tries, since a state fills 224 of 255 bits.
- **Two refund tickets for one nullifier** would mint, not merely confuse: read `left` from one and `sent` from the other. So "at most one" is a
  soundness rule, and the protocol page says so.

## Testing it

Each cheat in `statement/cheats.rs` must break exactly one group of constraints, and each group must have such a cheat. Writing
them showed that two range checks are implied by others: the epoch of the carried ticket (by C5) and the `to` of the transferred one (by C3). They
stay, at 144 constraints on bits, so that one gadget reads both tickets. A further test changes each of the 10,789 variables in turn.

One cheat failed for a reason that had nothing to do with the circuit: blst's shift by 0 bits shifts 2^32 times. The code now takes powers of two from a table.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **C1 Funded.** Only depositors can spend, and each deposit counts for one ticket.
- **C2 Carried.** Money moves along a lane only once the last call is settled.
- **C3 Transferred.** A transfer that is addressed to one ticket counts once.
- **C4 Solvent.** A sum that wrapped would mint.
- **C6 Bound.** The gateway signs that state without reading it.
- **C8 Recent.** A proof takes time to make and to arrive, but an old epoch would get round C5.
- **C9 One signature.** Two different refund tickets for one nullifier would mint credit, since one could be read for its `left` and the other for its `sent`. And a wrong signature beside the right one reveals the key.
- **C10 One deposit.** A commitment names one ticket, which could spend only one of two deposits, and which ages from `opened`.
- **C11 Saved first.** After a crash it must know what it has sent. It may have proved a ticket several times, and the signed salt says which counted.
