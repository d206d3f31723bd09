# A failed write ended every answer of the package

**Found by** a tester (a model), with `tests/bugs/package-loses-answer-to-full-disk`. A full disk ended a running job and a stream, and $1.0004 stayed charged. The proxy delivered both.

**Cause.** The package writes to a copy in memory, and commits that afterwards. The work had already reported success by then, so a failed commit could only be treated as a crash.

| Option | |
|---|---|
| Retry the commit, and let other tasks run | An answer's end waits for its refund to be saved, so it would hang. The lock would stop other tabs too |
| Let answers finish, then close | The app would have to reopen after a fault that the proxy outlives |
| Write straight to the disk | IndexedDB cannot |
| **Give the work its result after the commit** | Chosen. The driver's own handling of a failed write then serves both clients |

**Fix.** `platform::once_saved` holds a writer's result back until the commit has ended. A transaction stops after its first writer, so that nobody is told of another's failure and books a saved change twice.
Files that were not written come back as news, which undoes the change in memory. If the store cannot even be locked or read, the work runs and fails at its own lock.

Surviving a failure showed what a crash had hidden, all by reading:

- Both stores counted news as seen before it had been handed over, and IndexedDB's counted the keys of an aborted transaction.
- Node.js's left a failed append in the file, and opened the directory only after a rename, where EMFILE would have reported a saved change as lost.
- A failed write of the spare or of a roll failed the state's write, which had been made.

**A repeat after reopening** paid twice, since no wallet of the package took over another's calls. Having each do so was rejected: a program that exits right after an answer has not saved that fact,
and its next run would be refused. So only a program that has itself seen a wallet end under a call inherits.

A tester (a model) found three holes in the first form of this fix. Whether to inherit was decided at the opening, which may come before the loss. It is now decided at each call (`early-reopening-pays-twice`).
And the file of accepted prices was still written by `blocking`, whose failure the fix had made silent (`package-forgets-accepted-prices`). Every writer must use `saving`.
Lastly, a disk that is really full, unlike a quota, makes Chromium close the database (`page-stays-shut-after-full-disk`). The store now connects again and reads everything anew, if it finds the same wallet there.

**Tests.** `package-and-proxy-under-faults` puts both clients through a disk with no bytes or no inodes, EMFILE, a restarted relay, two of these at once and a suspension.
`page-loses-answer-to-quota` does so for Chromium's quota and cleared data. Its first form raced with Chromium, which notices a lowered quota late.
`tests/outside/package/money.test.js` has the repeat.

**Cost.** No format changed. A call during the fault now gets the proxy's 500, where `fetch` used to reject. With no inodes the package refuses new calls, since its locks are files, while the proxy goes on.
