"""What a wallet derives from its secret, and the hashes of the deposit tree."""

from dataclasses import dataclass

from poseidon import P, poseidon

NULLIFIER, PAD, COMMITMENT, LEAF, NODE, KEY_TAG, DEPOSIT_LANE = range(1, 8)


@dataclass(frozen=True)
class Ticket:
    opened: int
    lane: int
    index: int

    def number(self) -> int:
        return self.index + (self.lane << 32) + (self.opened << 80)


def nullifier(secret: int, ticket: Ticket) -> int:
    return poseidon(NULLIFIER, secret, ticket.number())


def seal(secret: int, ticket: Ticket, salt: int, left: int, sent: int, to: Ticket) -> int:
    pad = poseidon(PAD, secret, ticket.number() + (salt << 112))
    return (pad + left + (sent << 56) + (to.number() << 112)) % P


def deposit_ticket(secret: int, opened: int, counter: int) -> Ticket:
    return Ticket(opened, poseidon(DEPOSIT_LANE, secret, counter + (opened << 32)) % 2**48, 0)


def gate(funded: Ticket, switch: int) -> Ticket:
    return Ticket(switch, funded.lane, 0)


def commitment(secret: int, ticket: Ticket) -> int:
    return poseidon(COMMITMENT, secret, ticket.number())
