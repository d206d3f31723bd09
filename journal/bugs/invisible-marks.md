# Invisible characters made a second payout, and split a recovery word

Covers `invisible-mark-makes-second-payout` and `invisible-mark-splits-recovery-word`, found by a model that tested 0.4.0 with pasted text.

**How it showed.** One reference, pasted with a zero-width space and then with a mark of direction, withdrew $15 for an order of $5. A soft hyphen inside a word had the right 24 words refused as 25.
Deposit codes, vouchers and deployment ids with such a mark were refused with no hint of it.

**Cause.** The code knew one invisible character, the byte order mark. The price file had a longer list of its own.

**Fix.** There is one list, Unicode's `Default_Ignorable_Code_Point`. Codes, vouchers, ids and words have no such characters of their own, so they are dropped there, as they are at the ends of the lines of a wallet's or an allowance's file.
Words that are split or joined in some other way are now named, in place of their count.

A payee is billing's own text, so a new withdrawal for one that has such a character, or a look-alike of a space or hyphen, is refused, and the error spells it out.

**What lost.** Trimming the payee. A payout that 0.4.0 made for a marked reference would then be made again by its own repeat, and `--instead-of` could not name it. For the same reason gateways and the ledger still read such vouchers, and a wallet that has one still prints it.
A crate for the list: `icu_properties` has it, and would add its data machinery to the package that pages download, for 17 ranges.

**What the fix broke.** The next tester found `upgrade-repeats-payout-of-marked-reference`. The refusal came first, unless this device had the voucher. So a payout of 0.4.0 for a marked reference, repeated on another device or after a lost reply, was refused, and the advice to type it withdrew again.
The refusal now comes only where a new payout would begin, after the pages or slips have been read. That script needs the program of 0.4.0, so CI does not run it.

**Tests.** Both scripts, `a_payee_that_looks_like_another_is_kept_as_it_is_and_can_be_spelt_out`, `a_word_that_is_split_or_joined_is_named`, and more cases in `any_case_spacing_or_numbering_will_do`.

**Cost.** Billing can no longer give out a reference with a joiner or a variation selector, as some emoji have. Letters that look alike, or that Unicode can compose in two ways, still make two references.
