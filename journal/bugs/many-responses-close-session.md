# A funded session was closed for want of money

A model that tested 0.4.0 left it as a lead, and the model that fixed it wrote `many-responses-close-funded-session`.

**How it showed.** Of 40 slow out-of-band responses 31 came, and the socket closed with 1008.

**Cause.** Eight instalments cover 31 responses and not the two spare ones. The session could ask for no ninth, and still gave the wallet 30 s to pay it. By reading, eight instalments that grew old together did the same,
since none was settled before a young one had come.

**Fix.** The 30 s run only while there is room for an instalment. An old one is settled once the others cover the session.

**Tests.** The script, and `a_session_that_holds_all_the_instalments_it_may_is_owed_nothing_and_replaces_them_when_old`.
