# A voucher or code that was pasted from mail was refused

Script: `mail-wraps-voucher`. Found by use as a new user would.

**How it showed.** A voucher has 150 characters or more, so plain-text mail wraps it, and `redeem` then refused it. A deposit code with a byte order mark "did not start with `qm1`".

**Cause.** Two parsers had two ideas of pasted text. One trimmed only the ends, and the other kept U+FEFF.

**Fix.** Both drop white space and U+FEFF anywhere, through one function. A payee keeps its inner spaces.

**Tests.** A wrapped voucher in the tests of `voucher.rs`, and a marked code in `formats.rs`. It was the script that was seen to fail before, and not these two lines.

**Cost.** None.
