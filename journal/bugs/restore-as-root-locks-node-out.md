# `restore` as root left files that the node could not open

`restore-as-root-locks-node-out` was found by a model that tested the operator's tools.

**How it showed.** The manual has the data directory moved away. `restore` under `sudo` made a new one for root, and the node then exited with "Permission denied".

**Cause.** A new directory took its parent's owner only if the parent was private, which `/var/lib/quietmeter` is not.

**Fix.** The directories that `restore` makes go to the owner of the bundle, which the node must own to read its key.

**Test.** `a_directory_is_made_for_the_owner_of_another`, which needs root, and the script, which was seen to fail without the fix.

**Cost.** None.

**A second case.** A directory of the node's user that others could enter, as `mkdir` makes it, still left the file to root. `restore` now makes it private first.
