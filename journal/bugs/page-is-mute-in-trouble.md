# The web wallet was mute or misleading in trouble

A model used the page in Chromium while its cluster failed. Two of its finds, a blank refusal and a Pay in that stayed empty after an outage, had been mended already.

| Seen | Cause | Now |
|---|---|---|
| An outage in mid-answer showed nothing for ten minutes | The wallet rightly waits that long | After 8 s with no text the page says that it is waiting. It cannot tell a slow model from a cut line, and says so |
| A hanging relay left Pay in blank | No card was shown before the first answer | A card says that it is asking |
| The red banner stayed over good answers | Only a press cleared it | A passing fault's banner goes when the provider next answers |
| Errors gave commands, panics and "shard" | They were the terminal's | `trouble.ts` has a sentence for each code. An unknown fault keeps its details, without commands |
| A failed download of the module was called damage, beside a Remove button | Both were `wallet_failed` | It is `load_failed`, and is tried again in place. A reload could have shown the browser's own error page |
| After four restarts, tabs refused messages until a reload | The guard against a provider that sorts users by sealing key | The page explains, and offers to go on. Going on unasked would remove the guard. It ends by itself within the hour |
| "Create a wallet" and "New chat" could not be undone | | Both can. An undo was chosen over a question, which would stop every deliberate press |
| Expiry was not named before paying | | The code's card names the lifetime |
| A 400's own message was hidden | Only OpenAI's shape was read | Five shapes are |
| A resumed answer showed no cost | It has no receipt | It takes the history's, if exactly one call has been charged since it was asked |
| Twenty rows of fees filled the history | | Neighbouring fees are one row |
| A phone's keyboard left the conversation 72 px | | It has about 210 of 340 |

`tests/outside/browser` has a check for each, with a frozen and a killed relay, and restarts of the ledger and gateways.
In Firefox 153 ESR, one run made a wallet, claimed a gift, paid, outlasted a frozen relay and resumed after a reload, with an exact balance. It used Puppeteer, since Playwright 1.66 sends a command that this Firefox lacks. So it is no part of CI.
