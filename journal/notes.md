# Spends from notes

## The problem

Over 99% of a short call's CPU was the wallet's Groth16 proof. Four cores made 19 calls a second, 300 calls at once took 16 s, and a browser needed 2 s for each call.
[A faster prover](prover.md) and [another proof system](proof-system.md) had each given a small factor. Most of the circuit checks two Schnorr signatures and a path, and the path changes only with the root.
So the aim was to take the signatures out of the circuit, and to prove the path once for many spends.

## Three designs

| | What a spend shows |
|---|---|
| A, the first scheme | One Groth16 proof of everything |
| C, the default | A keyed signature by a sigma proof, and a re-randomized Groth16 proof that its owner has a deposit under a recent root |
| B, a switch | The same, but only a deposit's first spend proves anything against the tree |

The [prototype](../experiments/notes/README.md) gave these, on one core of a busy Xeon, in CPU time, as medians of three runs. The server verifies and signs.

| | A | C | B |
|---|---:|---:|---:|
| Wallet, ms a spend, with the refund's check | 163, or 332 on AVX2 | 4.1 | 2.2 |
| More for a new root, with IFMA and AVX2 | 82, 252 | 151, 379 | 0 |
| Server µs with IFMA, in batches of 1, 8 and 32 | 1,289, 231, 148 | 2,248, 505, 348 | 724, 198, 172 |
| The same with AVX2 | 2,496, 884, 677 | 4,049, 1,718, 1,362 | 1,091, 775, 656 |
| Bytes of a spend and of its refund ticket | 481, 149 | 1,893, 214 | 1,277, 214 |

C is the default because the product promises that every spend proves a funded commitment under a recent root. B breaks that promise for less than half of the server's time.
A thief of the key mints in both, but in C he needs some deposit.

## Where it departs from the published forms

| Here | Why |
|---|---|
| The gateway signs a commitment plus terms of its own | So do Anonymous Credit Tokens (ACT). Orrù blinds by a factor |
| `e` and `n` are hashes | Every gateway must give the same bytes. Orrù allows it for `e` |
| `A"` is sent, as in the BBS draft | Batches. Orrù and ACT have the server work it out |
| The offset, and a name where ACT shows `k` | The store forgets old spends, and lanes share a state |
| A spend's challenge has 128 bits | The owner's response must fit both groups |
| No Pedersen commitment of their own to `owner` and `credit` | `shown` and `holds` bind them |
| A tree proof is first made unblinded | Its showings are the same, unless `A` is the identity, which the wallet checks |
| One proof for a whole table | There is no pairing to check entries with |

The design read parts of Orrù (ePrint 2024/1552), the drafts of ACT and BBS, and the source of ePrint 2023/002. It knew Tessaro and Zhu, Camenisch, Chaabouni and shelat, LegoSNARK, ePrint 2022/1593, Dodis and Yampolskiy, and Cheon only through those.
By its sums, Cheon's attack leaves 119 bits, since the largest divisor below 2^59 of the group's order plus or minus one is 7,210. The generic floor is 118 bits for `y`, and 104 for `x` after 10^13 notes.

## Holes that reviews found

The reviewers were models. Each hole has a test in `crates/notes` or `crates/circuit`.

| Hole | What closed it |
|---|---|
| **Anyone could mint.** The first draft folded the BBS showing into `(px + q)A' + M = 0`, which passes any contents with `p = 0`. A review made $250,000 from one nano-dollar | The published forms, at 19% more server time in C and 34% in B |
| The tables' keys were not pinned. A provider could give one wallet a table under a key of its own, and know it in every spend | N12 |
| Restored snapshots repeated blinding factors, which linked their spends | N13 |
| A holder of the member key could find all of its owner's deposits, in 2^48 work for each epoch | The stub of N17 |
| A granted lane could steal the lanes that shared its state | No equation stops that, so a grant is a split into one (N18) |
| All showings of a false tree proof miss by the same value, which links them | A wallet checks each proof, and refuses to draft a spend that its proof is not about |
| A gate passes one transfer, which is below 2^48, so a larger deposit could not cross whole | The ledger refuses such deposits |

Other traps: the identity passes `shown` and `listed` for anything. One `e` on two messages lets their holder mix them. Without `kind` a note counts twice. One key for two tables joins their ranges.
With one tag for both forms of commitment, a deposit could enter twice. An ended generation must refuse later epochs, or a transfer to a gate counts in both generations.

## From the prototype to the product

| Choice | Why | The other way |
|---|---|---|
| The wallet draws its salt's nonce until the state is below the modulus of BLS12-381's scalars, and the nullifier has 248 bits | Claims, refunds, counterfoils and the store's short records stay as they are. One draw in eleven is repeated | A new type for the state, in 45 files, and a wider record on disk |
| The age counts from the epoch that a spend is filed under | In an ended generation, a ticket names an earlier epoch. An age from that one would let a note pass that was born before the floor, and so spend it twice | The prototype had no ended generations |
| Tables and two proving keys in one file, and the gate or the bridge in another | Notices, routes, relays and caches keep their two statements. No deployment id or notice changed | A list of named files, with a new form of notice |
| The design and the tables' keys stand in the `verifying_key` | The deployment id and every challenge already cover it | A field in both the deployment and the notice |
| A gateway compares the lookbacks in the keys with the deployment's | A longer table of ages would outlive the store's memory | Trusting the setup |
| The first scheme's verifier takes committed inputs | One search of a failed batch, one setup and one check of keys serve both schemes | The prototype's copies of all three, with no search |
| A failed sum is redone with one spend in each slot | An honest spend then costs at most 1.5 times its sigma check, however many are false | Halving, which costs a logarithm's worth of sums under a flood |
| Nonces are drawn only once the request is known | Two requests under one set of nonces show every secret, and a restored snapshot could send them | Drawing them ahead would take `finish` off each call's wait. A short, late change to each nonce does not help: the owner falls out of two responses by rounding |

The product's spends are 5 bytes longer than the prototype's, since a home has 7 and is no part of the nullifier.

## Speed

`cargo run --release --example notes_speed` measures honest spends. The machine with IFMA was an EPYC that other work kept several times over its cores, so a figure there could double from one run to the next.
Each of these is the least of three runs, in µs of CPU on one thread, and only the larger differences mean anything.

| Change, with IFMA | What it was for | Before | After |
|---|---|---:|---:|
| Combs for the tree proof's six fixed points, and a short multiple for `D"` | A wallet's whole spend in C | 2,097 | 1,511 |
| With them, points are encoded before the request is known | The part after it, `finish` | 608 | 456 |
| A lone note is signed by the library, and not in a row of eight | Signing one | 310 | 225 |
| The field's high halves are summed first, and doubled once | Eight products, in ns, taking turns in one process | 27.5 | 21.6 |
| A batch's commitments share their doublings | Verifying 32 in C, in pairs on one core | | 2 to 5% less |
| Tables of signed numbers come from a table of bytes | Making the key file, in ms | 2,428 | 2,072 |

On an idle Zen 3, without IFMA, the build before all these changes and the one after took turns three times. These are medians of six runs each, with their range.

| Design C, µs | Before | After | Owed to |
|---|---:|---:|---|
| A wallet's whole spend | 2,503 (2,450 to 2,558) | 1,868 (1,840 to 1,898) | The combs. Design B, which has none, went from 1,506 to 1,404 |
| `finish` | 738 (730 to 791) | 558 (556 to 576) | The combs, and encoding earlier |
| Verifying in a batch of 32 | 654 (643 to 665) | 634 (623 to 1,012) | Shared doublings. Two runs of the six were disturbed |
| Making the key file, ms | 1,732 | 1,251 | The table of bytes |

There the client takes 0.51 of ACT's time, where the aim was half. The server takes a fifth of ACT's at 32. The aim of a tenth was for IFMA, which no idle machine had.

With IFMA, the best runs in batches of 32 were 190 to verify and 37 to sign in C, against 95 and 28 for the first scheme. Alone they were 1,076 and 225, against 828 and 190.
With one spend in eight false, a batch of 32 cost 9% more.

**The floor.** In a batch, a spend's sigma proof takes about 700 squarings and 1,100 products of eight numbers, and its note about 1,100 more, with the check of N10. At the measured 21 ns that is 61 µs, and a run takes about half as long again.
The rest is look-ups in constant time, carries, scalars and hashes. A product's 50 multiplications would take about 14 ns, so even perfect code would gain about a half there.
The tree proof is the larger part. A third of C's time is in G1, where each spend has four subgroup checks and one whole scalar.

| Not done | Why |
|---|---|
| No subgroup check on `C`, `T` and `S`, which only meet fixed points of G2 | By a count of products it saves a sixth, and the pairing ignores their parts of small order. But the published forms check them, and the first draft's hole came from such a saving |
| Buckets in place of tables, with one window in each slot | By count it saves a third of the additions at 32, and gathers take most of that back |
| The wallet in IFMA's slots | Few wallets have it |
| Short combs for the amount, home and index | About 3% of a wallet's spend, by count |

A wrong guess: the slots were expected to win at every size. A row costs the same however few of its slots are used, and a lone signature was 40% slower there.

## Checks

The tests of the scheme were run against 29 planted faults: in the parser, verifier, signer, tables, wallet and tree statements. They caught 28.
The one that passed left out the signer's second hashing of its nonce, which is all that stops a receipt that holds under another nonce. It has a test now.

The Python in `tests/outside/vectors` follows `docs/notes.md`, and shares no code with the product. The same model wrote all three, so it shows that the page agrees with the code, and not that a stranger could follow it.

## Rejected

| Option | Why |
|---|---|
| The folded `shown` with a nonzero `p`, no products and no `S` | It departs from the papers. In turn at 32 with IFMA it took 317 µs against 376 in C, and 135 against 181 in B |
| Bulletproofs, or ACT's proof for each bit | 2.2 or 3.5 ms on the server |
| The name `Z / (s + t)` | A quantum computer would link all of a wallet's calls |
| The newest root by lot, as cover for slow wallets | A browser's lag would show |

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **N1 One reading.** The identity would pass `shown` and `listed` for anything, `(0, 0)` would wipe out a batch's sum, and with `S` worked out, an input that could be chosen later could be false. Pairings do not see a part of small order in G1.
- **N3 One birth.** The store could otherwise never forget a spend.
- **N4 Addressed.** It has no nullifier of its own, so it could otherwise count twice.
- **N5 Solvent.** Sums must not wrap, and a gate must be able to pass its deposit.
- **N6 Split.** A burst would otherwise wait for one spend after another.
- **N7 Owned.** One deposit could otherwise vouch for anyone's notes.
- **N8 Numbered.** Each spend then proves that it uses a numbered ticket of a funded secret, as with Groth16.
- **N9 One record.** A second state, annex or epoch for one nullifier would double its money.
- **N11 Readable.** A provider could otherwise show a copy other contents, or know it again by an epoch.
- **N12 Checked.** A key of one wallet's own, a false proof or a part of small order would name it in every spend.
- **N14 One shape.** Shapes would sort callers.
- **N17 Two forms.** An allowance would otherwise need the secret. With `t` in place of the stub, its holder could search for the owner's other deposits.
- **N18 Granted.** The holder of one lane could spend all others that share its state (N6).
- **N19 Pages.** A page that was signed as a state would mint.
- **N20 Room.** A wallet could otherwise pay for nothing until its last call under the old key had ended. The mark is in the state, so a gateway of any release signs room as room.
