# A call that waited for money at a draining proxy was paid twice

Script: `restart-pays-twice-for-queued-call`, found by a model that tested the clients.

**How it showed.** A job was waiting for a lane when its proxy got SIGTERM and the next one started. It was sent during the drain and cut at its end, and the repeat ran it again.

**Cause.** A call got its [note](proxy-restart-pays-twice.md) only with its lane. The next proxy lists the notes, and doubts their spends, once as it starts.

**Fix.** The note is written before the wait for a lane. A repeat that finds a note with no answer also doubts the spend then, since that may have been made after the start.

**Test.** The script, which failed before the fix.

**Cost.** The ten minutes of a note count from before that wait.

**Still open.** The fix caused `restart-refuses-queued-retry`, found by the next tester, a model. A retry that waits for money now has a note, so the charge of the same request's abandoned call marks it as answered.
After a kill its repeat is refused once, and nothing is paid twice. No fix was tried, for lack of time. The note would have to say whether its call has been sent. The first fix stays, since its bug cost money.
