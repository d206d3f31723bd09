# The cache's line changed answers and broke conversations

**Symptom.** A model repeated the line, signed thinking failed after a restart, Claude Code's attribution was displaced, and the first tool's name could be confirmed.

**Cause.** The line was the default for every server, and its salt lived only in the proxy's memory.

**Fix.** [Each server has its own way](../unchanged-requests.md), and signatures carry the salt.

**Tests.** `signed_thinking_keeps_its_line_whatever_salt_a_later_turn_has`, and those in `caches` and `tools`.
