# A test killed a proxy before its download was settled

**Found by** CI, where `a_download_that_was_settled_before_the_kill_is_not_paid_for_again` failed. On busy cores it failed 12 times in 100.

**How it showed.** After the kill the repeat was refused, as it should be. So was the request after it, which the test expects to be served.

**Cause.** The test took a download for settled once its head had come. That held in 0.4.0, whose ticket came in the head. Now the ticket comes last, and raced with the kill.
If the next proxy must learn the call's fate, it tells the repeat by a 502 that names the charge. Many clients repeat a 502, so it guards against one more.

**Fix.** The test waits until the wallet has saved the settlement. Its checks are unchanged. The manual had only the first refusal, and now has both.

**What failed.** We first took the second refusal for the bug, and gave such a repeat the plain refusal. The test then passed 40 times of 40.
But the app no longer heard the charge, and the model no longer reached one kind of refusal. `restart-says-unrun-call-ran` and `second-restart-pays-twice` both failed, and the change was undone.
