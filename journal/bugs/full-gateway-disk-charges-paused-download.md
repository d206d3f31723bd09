# A full disk made a paused download cost its price

Script: `full-gateway-disk-charges-paused-download`. Found by a model that tested 0.5.0.

**How it showed.** An app paused in a download of 60 MB, and the backend gave up. The gateway's disk was full, or had been when the gateway started. 22 MB cost the whole $2.

**Cause.** Whenever the spill stopped, the caller was blamed for a later break, also if it had stopped for lack of disk. And the free disk was measured once, at the start.

**Fix.** The spill says whose fault it is that it stops. For the gateway's, a break costs [the share that was sent](../causes.md), here $0.70. The disk is measured at each write, and tried again each second.

**Test.** `a_download_that_no_disk_reads_ahead_costs_the_share_that_was_sent_and_no_less`.

**Cost.** One system call for each 64 KiB that is spilled.
