# A batch of short prompts outgrew its reserve

A tester, a model, found it. Script: `batch-of-prompts-outgrows-its-reserve`.

**How it showed.** 64 short prompts came to 1,206 tokens, and 999 were charged.

**Cause.** Each prompt gets a line for the cache. The reserve counted none, since a gateway that demanded them [refused wallets of 0.4.0](prompt-escapes-its-salt.md).

**Fix.** A wallet reserves for the lines, and a gateway does not yet demand it. Once 0.4.0 is out of use, `Quote::worst_case` can become the price.

**Cost.** Until then an old or altered wallet can leave up to 31 tokens a prompt unpaid.
