"""Recomputes the vectors of notes from their inputs, and verifies their spends."""

import json
import unittest
from pathlib import Path

import note_wallet
import notes
import tree
from credit import NULLIFIER, Ticket
from formats import Refund, base64url, from_base64url, little, number
from note_spends import Spend
from poseidon import poseidon
from ristretto import G

FOLDER = Path(__file__).resolve().parents[3] / "crates/notes/tests"
VECTORS, LATER = (json.loads((FOLDER / it).read_text()) for it in ("vectors.json", "vectors-4.json"))
WALLET, SPENDS, ID = (
    VECTORS["wallet"],
    VECTORS["spends"] + LATER["spends"],
    bytes.fromhex(VECTORS["deployment_id"]),
)
SECRET, DEPOSIT = number(bytes.fromhex(WALLET["secret"])), Ticket(**SPENDS[0]["ticket"])
GENERATION = notes.Generation(bytes.fromhex(VECTORS["seed"]), ID, bytes.fromhex(VECTORS["verifying_key"]))
CROSSED = LATER["next_generation"]
NEXT = notes.Generation(bytes.fromhex(CROSSED["seed"]), ID, bytes.fromhex(CROSSED["verifying_key"]))


def data(case):
    return from_base64url(case["authorization"].removeprefix("Quietmeter "))


def record(case):
    spend = Spend(data(case))
    refunded = spend.reserve - case["charge"]
    refund = Refund(number(spend.nullifier), spend.salt, number(spend.state), refunded, spend.epoch)
    return refund, spend.sending, spend.sent, spend.memo


def challenge(spend, case, generation=GENERATION):
    return spend.challenge(generation, bytes.fromhex(case["root"]), bytes.fromhex(case["digest"]))


class Keys(unittest.TestCase):
    def test_generators(self):
        self.assertEqual([bytes(it).hex() for it in notes.GENERATORS], VECTORS["generators"])

    def test_keys(self):
        self.assertEqual(bytes(GENERATION.x * G).hex(), VECTORS["refund_key"])
        self.assertEqual(GENERATION.keys.hex(), VECTORS["keys"])
        keys = b"".join(bytes(y * G) for y in (GENERATION.digits, *GENERATION.ages))
        self.assertEqual(keys, GENERATION.table_keys)

    def test_table(self):
        table = notes.table(GENERATION.ages[1], GENERATION.lookbacks[1] + 1)
        self.assertEqual(table.hex(), VECTORS["second_table_of_ages"])

    def test_the_length_of_the_key_file(self):
        tables = sum(32 * (count + 2) for count in (2**16, *(it + 1 for it in GENERATION.lookbacks)))
        in_g1 = (2 + count + (count - 7) + (6144 - 1) + 6144 for count in (5665, 6134))
        in_g2 = (4 + count for count in (5665, 6134))
        self.assertEqual(5 + tables + 96 * sum(in_g1) + 192 * sum(in_g2), VECTORS["proving_key_bytes"])


class Wallet(unittest.TestCase):
    def test_deposit(self):
        member, stub = note_wallet.membership(SECRET, DEPOSIT)
        self.assertEqual((little(member, 32) + little(stub, 32)).hex(), WALLET["membership"])
        commitment = poseidon(note_wallet.STUBBED_COMMITMENT, member, stub)
        self.assertEqual(little(commitment, 32).hex(), WALLET["commitment"])
        self.assertEqual(little(tree.root([(commitment, WALLET["deposit"])]), 32).hex(), SPENDS[0]["root"])
        self.assertEqual(number(Spend(data(SPENDS[0])).name), poseidon(NULLIFIER, SECRET, DEPOSIT.number()))

    def test_accounts(self):
        account = note_wallet.account(SECRET, ID)
        self.assertEqual(account.hex(), WALLET["account"])
        self.assertEqual(notes.Hash("allowance", account, little(1, 8)).word().hex(), WALLET["allowance_1"])

    def test_the_secret_alone_reads_each_refund_ticket(self):
        owner = note_wallet.membership(SECRET, DEPOSIT)[0] % 2**112
        reader = note_wallet.Reader(note_wallet.account(SECRET, ID), owner, VECTORS["homes"])
        for case in SPENDS + CROSSED["spends"]:
            read = reader.read(Ticket(**case["ticket"]), *record(case))
            for note, it in zip(read, case["notes"], strict=True):
                ticket, key = Ticket(**it["ticket"]).number(), number(bytes.fromhex(it["key"]))
                self.assertEqual(note, note_wallet.Note(ticket, it["amount"], it["home"], key))
                self.assertEqual(note.nullifier().hex(), it["nullifier"])


class Gateway(unittest.TestCase):
    def test_refund_tickets(self):
        for case in SPENDS:
            self.assertEqual(Spend(data(case)).nullifier.hex(), case["nullifier"])
            self.assertEqual(base64url(GENERATION.ticket(*record(case))), case["refund_ticket"])

    def test_each_spend_holds(self):
        for case in SPENDS:
            spend = Spend(data(case))
            self.assertTrue(spend.equations_hold(GENERATION, challenge(spend, case)))

    def test_a_larger_reserve_does_not_hold_even_with_the_same_challenge(self):
        spend = Spend(data(SPENDS[1]))
        spend.reserve += 1
        self.assertFalse(spend.equations_hold(GENERATION, challenge(spend, SPENDS[1])))

    def test_tree_proofs_hold_only_under_their_root(self):
        for case, is_its_root in (
            (SPENDS[0], True),
            (SPENDS[1], True),
            (SPENDS[1], False),
            (SPENDS[6], True),
        ):
            spend, root = Spend(data(case)), bytes.fromhex(case["root"] if is_its_root else case["digest"])
            self.assertEqual(spend.tree_proof_holds(GENERATION, root, challenge(spend, case)), is_its_root)

    def test_a_gate_and_its_room_take_only_the_previous_generations_transfers(self):
        for case in CROSSED["spends"]:
            spend = Spend(data(case))
            c = challenge(spend, case, NEXT)
            self.assertTrue(spend.has_room and spend.equations_hold(NEXT, c, GENERATION.x))
            self.assertFalse(spend.equations_hold(NEXT, c, NEXT.x))
            self.assertEqual(base64url(NEXT.ticket(*record(case))), case["refund_ticket"])
            if spend.has_tree_proof:
                root, key = bytes.fromhex(case["root"]), bytes.fromhex(CROSSED["verifying_key_of_gates"])
                self.assertTrue(spend.tree_proof_holds(NEXT, root, c, key))
