# A duplicated tab took the first tab's answer

**Found by** a tester (a model), with `tests/bugs/duplicated-tab-cuts-paid-answer`, which is the test. The first tab's answer broke off, and stayed charged.

**Cause.** A duplicate gets a copy of sessionStorage, with the bookmark, and took itself for a reload.

**Fix.** A tab holds a Web Lock for its running answer, and a bookmark is used only with that lock. The browser frees it at a reload or a crash, which a mark written at `pagehide` would miss.
A duplicate gives up after 3 s. If it waited on, it would take the answer at the first tab's next reload.

**Cost.** The duplicate has only the text that had come.
