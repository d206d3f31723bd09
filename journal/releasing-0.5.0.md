# Releasing 0.5.0

## The changelog's steps, as an operator meets them

We founded `ops/rehearsal.toml` with 1e89b94a, and followed the steps with 1bc24504. Each way ran once, with a wallet of each build, and ended with a rotation and an audit.

| Way | Result |
|---|---|
| Notes. One node of each role goes to the new build and back, and then all go | The old wallet paid after every restart |
| Groth16, with step 1 by the old build | The same, and the new wallet imported its credit |
| Groth16, with step 1 forgotten | Gateways refused to start and named the step. `rotate --now` then worked, but ended with an error, since they were down |
| A stopped cluster and a wallet of 0.1.0, straight to this build | The audit was unchanged, and the wallet's $20 reached notes. `provision` asked for `choice_counts`, as 0.4.0's steps say |

The changelog had not foretold that error, which invites a second rotation. It did not say that two steps need `secrets/`, or how to tell apart the two builds that report 0.4.0. Its table lacked version 3 of a common page and version 2 of a purse's record.

## Rolling under load, and installing

`tests/upgrade` passed all seven scenes from 1e89b94a to c3090bdd. An earlier run, to 1bc24504, held in every scene but failed in its own clean-up, where a job had ended before it was killed. That is mended.

One `promises storm --old --more copies` was **void.** It had two cores of a machine with a load of 70 to 130. Its 1,943 calls showed no breach. But the wallet that signs spends made none, so the judge had nothing to plant its breaches in, and crashed.
That wallet probably ran out of its 20 s while it checked a new key, which we did not confirm. A run on c3090bdd with seed 319720, which was part of the last check, passed.

`tests/install` passed all five steps. It began at 1bc24504, so it has not seen the last changes, among them the release profile's.

## Fixtures

We listed every place that writes a file, and looked for each format's fixture. Two were missing.

| Format | Why it was missed | Now |
|---|---|---|
| A ledger's backup of format 6 | `tests/stored/parts` has that format's disks, but no backup | `crates/ledger/tests/fixtures/0.5.0`. One test restores its oldest backup, and gets the rest from the keepers' files alone |
| A cluster's directory of 0.1.0 | Tests imitated an early one, by deleting files from today's | `crates/deploy/tests/fixtures/0.1.0`, from that release's own build |

With the keepers' deposits deleted and the old backup in the new one's place, neither of the ledger's tests passed within 100 s. A browser's IndexedDB still has no fixture. The files in it are a wallet's, and the code around them is as in 1e89b94a.

## Dead code

[An earlier search](counting-the-code.md#a-search-for-more) found nothing in the store's crates. We searched all crates by their text, and deleted nothing either.

| Search | Result |
|---|---|
| Public items that are named only once | Two, which belong to the wallet's library. Fifteen more serve only tests and the lab |
| Dependencies that their crate never names | Three. Two are for WebAssembly, and one is for tests |
| Runs of six equal lines | The longest are between engines or with `experiments/`. Elsewhere in shipped code they are short declarations |
| Comments that name a release before 1e89b94a, outside the wallet | Those that we followed are about stored data, logs that are replayed, or wallets of 0.4.0, which still pay |
