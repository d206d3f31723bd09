# A wallet's mark and a pool's tag reached the backend

Testers, models, found both. Scripts: `session-mark-leaves-on-other-routes` and `pool-keeps-tags-in-nested-lists`.

**The mark.** A download that named an MCP session got the id with `~qm…` behind it, since only MCP routes took marks off. Now any listed header on any route loses a mark that this wallet made.

**The tag.** An id in `[[ID, 0.5]]`, or after an object in a list, kept its tag. The search began at each key and stopped at the first nested value, to avoid quadratic time. It is now one pass over all values.

**Cost.** None was seen.
