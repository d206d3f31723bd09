# The shipped balancer dropped paid replies and listed headers

Script: `balancer-drops-listed-header`. Found by a tester of the clients and connectors.

**How it showed.** Behind the nginx settings that `provision` writes, a reply with a head over 4 KiB was charged and came out as a 502. A listed request header with `_` in its name made the proof false.

**Cause.** nginx's own limits were narrower than the gateway's.

**Fix.** `nginx-server.conf` sets both head buffers to 20 KiB, and passes every header name on.

**Test.** The script, with a real nginx.

**Cost.** nginx reserves 20 KiB for each open call, where it had 4. Operators must copy the file again.
