# A backend that died during a long download was paid in full

**How it showed.** A wallet on a line of 100 Mbit/s read a $2 file as fast as it came. The backend died 8 s in, and the whole price was charged. At 2 s it was not.

**Cause.** The gateway added up the time of all its sends, and from 5 s on blamed the caller for any break. A backend that is quicker than the line makes every send wait.

**Fix.** Only a caller that has stood still with its [spill](../finality.md#who-is-to-blame-for-a-break) full is blamed.

**Tests.** `a_backend_that_dies_during_a_long_download_is_not_its_steady_readers_fault` and `a_backend_that_will_not_wait_is_read_on_and_only_a_pause_past_the_spill_is_charged`.
