# Restoring a newer backup threw its deposits away

A tester, which is a model, lost the ledger's and most keepers' disks, restored an older backup, and was told that deposits were lost. The manual then says to restore a newer one. That printed "restored with 2 deposits", and ended with one (`restore-discards-newer-backups-deposits`).

**Cause.** The keepers by then held the first restore's record, which outranks any file, and a restore always took the keepers' deposits.

**Fix.** A restore keeps its own deposits if they begin with all of the keepers', and its file had confirmed more. It need not have noticed the first loss. The log's entry for this is the one that a record with no deposits always had, so no format changes.

The first idea was to end the wait for a rotation whenever that happens. But the newer backup may have only some of what was lost, and the witnesses that knew have been overwritten by then.
So the keepers' record now ends with the size and root of the largest tree that was missed, and the wait ends only if the restored tree leads to it. After a loss under 0.5.0, which noted none, it never does.

If deposits have been made since the loss, the two trees have parted, and the keepers' stands. `status` then says that deposits are lost, and billing must send them again. The advice of `status` now names the newer backup first.

**Tests.** `a_newer_backup_brings_back_what_a_restore_has_lost_and_only_all_of_it_ends_the_wait` and `a_loss_of_unknown_extent_calls_for_a_rotation_whatever_is_restored`. The simulator asserts that no restore cuts its backup's deposits short.
`a_restore_has_just_the_keepers_deposits_and_heads_whatever_its_file_had` pinned the loss. It now has a real fork there.

**Cost.** One byte in a keeper's record.
