# A wide look-up missed a record that the home still had

`wide-look-up-misses-the-homes-record` was found by a tester of 0.5.0, which was a model, from the lead of a chaos seed.

**How it showed.** A call started on its home's grant, and its gateway died before the usual shard heard of it. Two epochs later, a look-up of all epochs said `not_spent`, while one that ended at the call's own epoch said `ticket_barred`. No money moved.

**Cause.** The gateway asked the home only about the range's last epoch, and such a search covers that and the one before. A home keeps three.

**Fix.** For a range of three epochs or more, it also asks about the two before those. The store's rules and messages are unchanged.

**Test.** The script.

**Cost and limits.** One more question to the home, at the same time, for a wide look-up that has found nothing. Once the home has dropped the record, nobody knows that the call ran, and the answer is `not_spent` as before.
