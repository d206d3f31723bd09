# A small price rise was reported up to 75 s after it was paid

A gateway refuses a spend that names lower rates than its own, and the wallet offers it again at once if the owner's consent covers them. It reported a rise only from the signed prices, which a proxy fetches each minute.

**Fix.** It reports the refusal's rates before it offers again. Fetching the prices at that moment lost, since the provider could then choose who fetches when. Test: `a_small_rise_is_reported_before_it_is_paid`.

**Cost.** None.
