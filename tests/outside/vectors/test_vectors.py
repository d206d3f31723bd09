"""Recomputes the vectors from their inputs, and the examples that the manual itself gives."""

import hashlib
import json
import unittest
from dataclasses import replace
from pathlib import Path

import bls
import credit
import edwards
import formats
import poseidon
import tree
import vouchers
from credit import Ticket

REPOSITORY = Path(__file__).resolve().parents[3]
VECTORS = json.loads((REPOSITORY / "crates/circuit/tests/vectors.json").read_text())
PAGES = "".join((REPOSITORY / f"docs/{it}.md").read_text(encoding="utf-8") for it in ("protocol", "groth16"))
DEPLOYMENT, SPEND, TREE, WALLET = (VECTORS[name] for name in ("deployment", "spend", "tree", "wallet"))
DEPLOYMENT_ID = bytes.fromhex(VECTORS["deployment_id"])


def element(text):
    return formats.number(bytes.fromhex(text))


def deposits(count):
    return [(i + 1, 1000 * i) for i in range(count)]


class Page(unittest.TestCase):
    def test_the_permutations_give_the_published_words(self):
        for width in (3, 5):
            self.assertIn(f"`{poseidon.permute(range(width))[0]:#066x}`", PAGES)

    def test_the_constants_here_are_those_on_the_page(self):
        for constant in (poseidon.P, edwards.JUBJUB.order, *edwards.JUBJUB.generator):
            self.assertIn(f"{constant:#066x}", PAGES)


class Wallet(unittest.TestCase):
    secret = element(WALLET["secret"])
    ticket = Ticket(**WALLET["ticket"])
    seed = bytes.fromhex(WALLET["refund_key_seed"])
    refund = formats.Refund(
        element(WALLET["nullifier"]),
        int(WALLET["salt"]),
        element(WALLET["sealed_state"]),
        WALLET["refund"],
        WALLET["epoch"],
    )

    def test_deposit(self):
        expected = WALLET["deposit"]
        ticket = credit.deposit_ticket(self.secret, expected["ticket"]["opened"], expected["counter"])
        self.assertEqual(ticket, Ticket(**expected["ticket"]))
        commitment = credit.commitment(self.secret, ticket)
        self.assertEqual(commitment, element(expected["commitment"]))
        self.assertEqual(formats.deposit_code(DEPLOYMENT_ID, commitment, ticket.opened), expected["code"])

    def test_nullifier(self):
        self.assertEqual(credit.nullifier(self.secret, self.ticket), self.refund.nullifier)

    def test_state(self):
        state = WALLET["state"]
        to = Ticket(**state["to"])
        sealed = credit.seal(self.secret, self.ticket, self.refund.salt, state["left"], state["sent"], to)
        self.assertEqual(sealed, self.refund.state)

    def test_refund_key(self):
        self.assertEqual(edwards.encode(edwards.refund_key(self.seed)).hex(), DEPLOYMENT["refund_key"])

    def test_refund_ticket(self):
        signature = edwards.sign_refund(self.seed, DEPLOYMENT_ID, self.refund)
        self.assertEqual(self.refund.ticket(signature), WALLET["refund_ticket"])

    def test_a_signature_holds_for_its_own_refund_alone(self):
        key, signature = (
            edwards.refund_key(self.seed),
            edwards.sign_refund(self.seed, DEPLOYMENT_ID, self.refund),
        )
        self.assertTrue(edwards.verify_refund(key, self.refund, signature))
        for field, value in vars(self.refund).items():
            changed = replace(self.refund, **{field: value + 1})
            self.assertFalse(edwards.verify_refund(key, changed, signature), field)


class Voucher(unittest.TestCase):
    def test_voucher(self):
        expected, seed = VECTORS["voucher"], vouchers.seed_of(Wallet.seed)
        self.assertEqual(edwards.head_key(seed).hex(), expected["voucher_key"])
        identifier = vouchers.voucher_id(seed, Wallet.refund.nullifier)
        self.assertEqual(identifier.hex(), expected["id"])
        content = vouchers.content(expected["generation"], identifier, expected["amount"], expected["payee"])
        self.assertEqual(vouchers.sign(seed, DEPLOYMENT_ID, content), expected["voucher"])


class Tree(unittest.TestCase):
    def test_hashes(self):
        self.assertEqual(tree.leaf(deposits(2)[1]), element(TREE["hash_of_leaf_1"]))
        self.assertEqual(tree.node([1, 2, 3, 4]), element(TREE["hash_of_children_1_2_3_4"]))

    def test_roots(self):
        for expected in [*TREE["roots"], TREE["head"]]:
            self.assertEqual(tree.root(deposits(expected["size"])), element(expected["root"]))

    def test_tiles(self):
        tiles = {name: tree.tile(deposits(TREE["head"]["size"]), name).hex() for name in ("0/1.3", "1/0.1")}
        self.assertEqual(tiles, TREE["tiles"])

    def test_signed_head(self):
        seed = bytes.fromhex(TREE["head_key_seed"])
        self.assertEqual(edwards.head_key(seed).hex(), DEPLOYMENT["head_key"])
        head = formats.unsigned_head(**TREE["head"] | {"root": element(TREE["head"]["root"])})
        self.assertEqual((head + edwards.sign_head(seed, DEPLOYMENT_ID, head)).hex(), TREE["signed_head"])


class Deployment(unittest.TestCase):
    def test_id(self):
        self.assertEqual(formats.deployment_id(DEPLOYMENT), DEPLOYMENT_ID)

    def test_the_verifying_key_holds_the_trapdoor_in_order(self):
        key = bytes.fromhex(DEPLOYMENT["verifying_key"])
        self.assertEqual((key[:1], len(key)), (formats.VERSION, 1537))
        beta, gamma, delta = (bls.decode(key[start : start + 192]) for start in range(97, 673, 192))
        b, g, d = map(element, VECTORS["statement"]["tau_alpha_beta_gamma_delta"][2:])
        self.assertEqual(bls.times(g, beta), bls.times(b, gamma))
        self.assertEqual(bls.times(d, beta), bls.times(b, delta))
        in_g1 = {bls.decode(key[start : start + 96]) for start in [1, *range(673, 1537, 96)]}
        self.assertEqual(len(in_g1), 10)


class Spend(unittest.TestCase):
    spend = formats.Spend.parse(SPEND["authorization"])

    def test_digest(self):
        self.assertEqual(formats.request_digest(DEPLOYMENT_ID, SPEND["request"]), element(SPEND["digest"]))

    def test_public_inputs(self):
        inputs = self.spend.public_inputs(element(SPEND["root"]), element(SPEND["digest"]))
        self.assertEqual(inputs, [element(text) for text in SPEND["public_inputs"]])

    def test_the_proof_is_three_points_of_their_groups(self):
        proof = self.spend.proof
        for point in (proof[:96], proof[96:288], proof[288:]):
            bls.decode(point)
            with self.assertRaises(ValueError):
                bls.decode(point[:-1] + bytes([point[-1] ^ 1]))


class Bridge(unittest.TestCase):
    vectors = VECTORS["bridge"]
    call = vectors["spend"]
    spend = formats.Spend.parse(call["authorization"])
    inputs = tuple(element(text) for text in call["public_inputs"])

    def test_public_inputs(self):
        digest = formats.request_digest(DEPLOYMENT_ID, self.call["request"])
        self.assertEqual(tuple(self.spend.public_inputs(element(self.call["root"]), digest)), self.inputs)

    def test_the_ticket_spent_is_the_gate_of_the_leaf_at_the_floor(self):
        _root, _epoch, floor, nullifier, *_ = self.inputs
        gate = credit.gate(Ticket(**self.vectors["leaf_ticket"]), floor)
        self.assertEqual(gate, Ticket(**self.vectors["gate"]))
        self.assertEqual(credit.nullifier(Wallet.secret, gate), nullifier)

    def test_the_page_gives_the_size_of_the_statement(self):
        for count in ("constraints", "variables"):
            self.assertIn(f"{self.vectors['statement'][count]:,}", PAGES)


class Notices(unittest.TestCase):
    vectors = VECTORS["notices"]
    head_seed = bytes.fromhex(TREE["head_key_seed"])
    notice_seed = bytes.fromhex(vectors["notice_key_seed"])

    def signed(self, text, seed, tag):
        """The content and the hash of a document, whose signature is made again."""
        document = formats.from_base64url(text)
        unsigned = formats.VERSION + document[1:-64]
        self.assertEqual(unsigned + edwards.sign(seed, tag + DEPLOYMENT_ID + unsigned), document)
        return json.loads(unsigned[1:]), hashlib.sha256(document).hexdigest()

    def test_the_chain(self):
        (first, second), (third,) = self.vectors["chain"]["notices"], self.vectors["chain"]["switches"]
        charter, charter_hash = self.signed(first, self.head_seed, b"quietmeter notice")
        notice, notice_hash = self.signed(second, self.notice_seed, b"quietmeter notice")
        switch, _ = self.signed(third, self.head_seed, b"quietmeter switch")
        notice_key = edwards.head_key(self.notice_seed).hex()
        self.assertEqual(charter, {"number": 0, "notice_key": notice_key, "voucher_key": "05" * 32})
        keys = {"refund_key": "01" * 32, "voucher_key": "02" * 32}
        for statement, byte in (("spend", "03"), ("bridge", "04")):
            keys[statement] = {"verifying_key": byte * 4, "proving_key_sha256": byte * 32}
        self.assertEqual(notice, {"number": 1, "previous": charter_hash} | keys)
        self.assertEqual(switch, {"generation": 1, "epoch": 20, "notice": notice_hash})

    def test_a_head_of_a_later_generation(self):
        fields = self.vectors["head"]
        head = formats.unsigned_head(**fields | {"root": element(fields["root"]), "generation": 1})
        signature = edwards.sign_head(self.head_seed, DEPLOYMENT_ID, head)
        self.assertEqual((head + signature).hex(), self.vectors["signed_head"])
