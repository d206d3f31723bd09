# One code number in two forms lost a deposit

Found by chance, when a test of backups failed once. The model that read the failure wrote a test for it.

**How it showed.** After a change to notes, a copy of a wallet on 0.3.1 and an upgraded copy each made a deposit code in one epoch. Once in 1,024 such pairs, both were paid and only one deposit could ever be spent.

**Cause.** A code's number names a ticket, and a ticket enters once. The ledger protects that by refusing a second deposit to one commitment. Notes gave each ticket a second form of commitment (N17), which the ledger cannot tie to the first.
No wallet could have mended the loss afterwards, since both leaves have one nullifier.

| Option | |
|---|---|
| Give the new form a nullifier of its own | It changes three statements, and the two leaves would still share a gate |
| Have the ledger refuse the old form after the switch | A code does not show its form, and programs of 0.3.1 must keep working |
| Send both commitments in a code, so that the ledger bars the twin | A new format for codes and for the ledger's log |
| **Number the new form's codes from 2^31** | Only the wallet changes. A search works out as many codes as before, and a code's number now says its form |

Every way of finding deposits goes through that one search: the words, backups, `repair` and the web wallet. No release has made a code of the new form, so nothing needs migrating.

**Two devices with one code.** Copies of the same release can still draw the same number, once in 1,024 pairs of codes that are unpaid at the same time in one epoch. On a ledger so busy that a device is behind with its search, paid codes of that epoch count too.
That loses nothing: `codes/check` says so before a payment, and the ledger refuses a second one. We looked for a way to make it negligible, and built none.

A wallet that has only its words must recognise its leaves. A leaf is a hash and an amount, so the wallet must try every code that a device could have drawn. If those are `n`, two devices that cannot talk agree at least once in `n` times.

| Option | What stops it |
|---|---|
| A wider window | Recovery pays for it in full. One in a million would take a billion hashes for each year of a deployment, also in a browser |
| Draw until the commitment has a tag that the secret recognises | That thins the codes by just as much as it shortens the search |
| Take the number from the clock or the head | It is worse for the case that matters, a fleet that starts together |
| Claim the number on a page, or by a purse | It needs money before the first deposit, and backups share purses |
| An encrypted hint in each leaf, or in 64 free bits of the commitment | This would do it, and recovery would cost one hash for each leaf. The first needs a new tree. The second needs 64 more constraints, and the Gate statement has 15 to spare before its domain doubles |

**Tests.** `two_releases_that_draw_the_same_code_number_lose_no_deposit` pays the old code that has the same place in its window as the wallet's own. It finds both from the wallet, a backup and the words, and withdraws both.
`no_number_is_handed_out_twice_however_many_are_funded_or_in_both_forms` draws 3,072 codes.

**A copy that was upgraded late missed the new codes.** A model that tested promises with both releases found this beside it. A wallet of 0.3.1 that runs any command after the change saves the switch, but not that notes began there.
Once upgraded, it took that silence for an answer, looked for no code of the new form, and called its balance current. Now a state that names no first epoch of notes asks the notices. If notes began before its head, it searches again from where it was made,
as a backlog that holds up no call. This was checked by hand with both programs, and has no test of its own.
