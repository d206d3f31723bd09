# A call of a closed wallet was refused twice

**Seen** as one failure of the package's tests in a whole run. The runner printed only the end of the log, which showed a later test that found the wallet still open. So the first failure had to be found again.
Reading gave three wrong guesses: an audit that lags behind tickets, a cancel that overtakes an early start, and a lock that outlives its worker. Running the four suspects in a loop, ten at once, showed it 3 times in 50.

**Cause.** `close()` left the wallet's roll of waiting apps as a kill would. Whether the app already knew of its loss was then guessed from whether the refund had come when someone next read that roll.
If it had not, the first repeat got the loss as news, the second was refused as a repeat, and only the third was served. But `close()` itself rejects each open call, so the app always knows. No money was lost.

**Fix.** `close()` notes every waiting call as lost before it rejects it. The test now also closes a wallet whose line is down, which failed without the fix. The runner prints a log's first failure as well as its end.
