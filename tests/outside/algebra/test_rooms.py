"""Tries every run of crossings through one deposit's gate, in a group of small order.

The crosser has the old generation's key, so he can show a transfer of any amount, also a negative one.
test_forgeries.py shows that he cannot show a note of the new generation that was never signed. What is
left is arithmetic and nullifiers: the credit that he gets must never pass his deposit.

The equations are those of docs/notes.md.
"""

import itertools
import unittest

ORDER = 31
# What `ranged` lets through. Reserves and leaves are small beside the order too.
RANGE = 6
RESERVES = range(3)
LEAF = 4
GATE = "gate"


def crossings(credit, mistake):
    """The credit and the room that each spend can yield, if its ticket vouches for `credit`."""
    for sent, reserve in itertools.product(range(ORDER), RESERVES):
        left = (credit - reserve - sent) % ORDER
        if mistake == "room is not subtracted":
            left = (credit - reserve) % ORDER
        is_room_ranged = sent < RANGE or mistake == "room out of range"
        if is_room_ranged and (left < RANGE or mistake == "left out of range"):
            # The whole reserve may be refunded.
            yield left + reserve, sent


def steps(tickets, mistake):
    """Each spend's credit, with the tickets that are unspent after it."""
    for ticket in tickets:
        rest = tickets - {ticket}
        if ticket == GATE:
            for credit in range(LEAF + 1):
                yield credit, rest | ({GATE} if mistake == "two nullifiers" else set())
        for credit in range(LEAF + 1) if ticket == GATE else [ticket]:
            for gained, room in crossings(credit, mistake):
                yield gained, (tickets if mistake == "room is not spent" else rest) | {room}
                if mistake == "two rooms":
                    yield gained + room, rest | {room}


def totals(mistake):
    """All that a run can gain, up to the first sum that is too much, each with the room then."""
    start = (0, frozenset([GATE]))
    seen, todo = {start}, [start]
    while todo:
        total, tickets = todo.pop()
        for gained, after in steps(tickets, mistake):
            state = (total + gained, frozenset(after))
            if state[0] > LEAF:
                return seen | {state}
            if state not in seen:
                seen.add(state)
                todo.append(state)
    return seen


class Rooms(unittest.TestCase):
    def test_no_run_passes_more_than_the_deposit(self):
        self.assertEqual(max(total for total, _ in totals(None)), LEAF)

    def test_any_part_can_cross_and_leave_room_for_the_rest(self):
        for part in range(LEAF + 1):
            self.assertIn((part, frozenset([LEAF - part])), totals(None))

    def test_each_planted_mistake_mints(self):
        for mistake in [
            "room is not subtracted",
            "room out of range",
            "left out of range",
            "two nullifiers",
            "room is not spent",
            "two rooms",
        ]:
            with self.subTest(mistake):
                self.assertGreater(max(total for total, _ in totals(mistake)), LEAF)
