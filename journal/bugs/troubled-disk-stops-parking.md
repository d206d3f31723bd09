# A hung disk or a deleted directory stopped parking, unseen

**Found by** a tester (a model), by reading.

**How it showed.** With one gateway's syncs hanging, its answers could hold its room for parking for 30 s each. That lost no answer in the script below, on 0.5.0. After `parked/` was deleted, a gateway parked nothing on its own disk until its next start, and a lone one lost 72 of 72 answers. `status` was healthy in both cases.

**Cause.** Parking waited for both disks. The directory was made once, at the start.

**Fix.** A silent disk [is passed over](../finding-parked-answers.md#waiting-for-room) after a second, and refuses at once after ten. The writer checks four times a second that its directory and files are still there, and tries a write at its start and while it fails.
`quietmeter_gateway_cannot_park` feeds `status` and the alert `CannotPark`.

**Test.** `troubled-disks-lose-parked-answers` and `a_directory_or_a_file_that_is_deleted_is_forgotten_and_made_again`.

**Not changed.** The same reading noted that A10 never applies to a lone gateway, since it has no link that could fall silent. It cannot tell being cut off from an only caller who keeps quiet, so a refund would make work free. It parks those answers on its own disk, where they are collected when it can be reached again.

**Cost.** Two looks at the directory four times a second, and one sync at the start. A disk that hangs is noticed only once something is written to it.
