# Waiting replies outgrew a gateway's memory

Script: `waiting-replies-outgrow-gateways-memory`. Found by a model that tested the limits of 0.5.0.

**How it showed.** 3,000 whole replies of 400 kB from an HTTP/2 backend took a gateway of 512 MiB to 1,300.

**Cause.** A reply that waited for memory was not read, and its backend meanwhile filled a window of 256 KiB that nobody counted.

**Fix.** A stream's window opens at 32 KiB, and widens when it is first read, which is once its reply has room. What piles up all the same is counted, and [moves to the disk](../answers-on-disk.md).

**Test.** `a_reply_brings_only_its_opening_until_it_is_read`. `peak-and-outage-lose-charged-images` checks the peak of a gateway of 1 GiB.

**Left.** The script holds, since it allows half as much again, but that gateway still takes 631 MiB, and 685 with HTTP/1.1. What is counted stays at its bound of about 360.
A quarter of `memory` is left for the process itself and its allocator, and at 512 MiB those take more: the process had 166 MiB before any reply came.

**Cost.** One round trip to the backend for a reply of over 32 KiB.
