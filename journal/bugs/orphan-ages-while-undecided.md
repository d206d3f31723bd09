# A killed proxy's call was forgotten before the store had decided it

The joint simulation of wallet and gateways found this. A proxy was killed, and its app repeated through an outage of over ten minutes. The job then ran again, with no word to the app.

**Cause.** The entry aged from when its proxy was seen to be gone, although each repeat was still told to try again.

**Fix.** Its ten minutes begin when its ticket is decided. One that never is goes after a day.

**Test.** `an_orphans_ten_minutes_begin_only_once_the_store_has_decided_it`.

**Cost.** None.
