# A full gateway threw finished answers away

Script: `full-gateway-throws-finished-answers-away`. Found by a model that tested the limits of 0.5.0.

**How it showed.** The backend made 600 images for callers with 200 Mbit/s between them. The gateway dropped 350, each with a 502 for the base fee.

**Cause.** A reply that must be read whole waited behind those that were still leaving, and gave up after 20 s.

**Fix.** Those that are leaving [move to the disk](../answers-on-disk.md) as soon as one waits. A paid reply waits for ten minutes, and is read ahead meanwhile so that its backend does not give up.
Once one has waited 5 s, new calls of its API and model are refused before their claims.

**Tests.** `with_no_disk_whole_replies_keep_their_memory_and_the_next_waits_and_later_calls_are_refused`, and `peak-and-outage-lose-charged-images`.

**Cost.** One hash for each paid call that asks for no stream.
