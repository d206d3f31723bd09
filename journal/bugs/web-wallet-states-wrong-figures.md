# The web wallet stated what it did not know, and took fees in silence

A tester, a model, found these in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| After a recovery with the network cut, it showed $0.00 or $25.00 for $24.9996, and later said that $25.00 had arrived | The saved figures did not say whether the search had ended | `knownBalance` has `counted`. Until then the page shows no figure, and keeps trying |
| After another tab was closed in mid-answer, it showed too much for 15 minutes | Nobody took over that tab's open call, and the header counted its reserve as a fact | The package looks every 2 s for open calls that no tab has. The header says "at most" while any is open |
| Recovering and fetching took up to 22 base fees unannounced | Only the history had them | The page says so beforehand, and its foot adds up what it has paid |
| A reload switched to the first model, which may be dearer | The choice was not kept | It is, and a model that is gone is replaced only by the user |
| A filtered answer looked whole | Only `length` was heeded | Every other end than a stop is named, and so is a missing one. A refusal's text is shown |

A notice that appears with each fee lost to the foot, since it would move the buttons under the pointer.

Scripts: `page-states-uncounted-balance`, `page-overstates-after-closed-tab` and `page-swaps-model-and-hides-filter`.

**Cost.** While another tab has a call open, one try at its lock every 2 s.
