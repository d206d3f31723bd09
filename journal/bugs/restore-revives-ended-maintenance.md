# A restore undid the changes of maintenance since its backup

**Found by** a tester (a model), in [the fix](slips-in-operators-commands.md) that made a restore keep maintenance. A node whose maintenance had ended kept its seats when it died, and one whose maintenance had begun lost them.

**Cause.** Only the backup had the nodes in maintenance and the pause of moves.

**Fix.** From format 5 both are facts, and the keepers' record has them, by name. A restored ledger commits the commands that lead there, just before it adopts the record. The entry of adoption could not carry them, since 0.4.0 has it in its logs.

**Test.** `a_restore_keeps_the_changes_of_maintenance_and_the_pause_since_its_backup`.

**Cost.** One field at the end of the record, which keepers of 0.4.0 store unread. `node maintain` does not wait for the keepers, since it is needed most when nodes are down. So a change in the ledger's last moment can still be lost.
