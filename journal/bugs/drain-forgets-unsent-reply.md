# A proxy that was stopped forgot a reply that had not left

Found by a tester, a model. An app paused with a few kilobytes of its reply unread. The proxy was stopped gracefully, left those bytes to the kernel, and took the app off its roll. The kernel gives
such bytes up after some minutes, so the answer was cut, and its repeat was paid for.

Waiting for the app would hold every stop for its whole minute, and then cut the reply for certain. So the proxy still leaves the bytes to the kernel, and now keeps that app on the roll. If the reply does
arrive, one identical call is refused at no charge, as after a crash.

Marking it as a lost answer was rejected: that is forgotten after a minute, which is as long as a stop may take.
