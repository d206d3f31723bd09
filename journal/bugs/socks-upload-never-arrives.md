# Behind a proxy that buffers, a slow upload never arrived

Script: `socks-upload-never-arrives`, found by a model that tested the clients.

**How it showed.** A SOCKS5 proxy on the same machine took 2 MB at once, as `ssh -D` does. A request of 1.8 MB that needed 90 s on the uplink ended in `answer_lost` after 177 s, with 3.5 MB sent.

**Cause.** The wallet sees no progress behind such a proxy, and assumed 50 kB/s. It then offered the spend again beside the first offer. The copies shared the line, and none arrived within a gateway's 120 s.

**Fix.** Through any proxy it assumes 2 kB/s, up to those 120 s. A connection that is dead is still noticed after 30 s.

**Set aside.** The same patience without a proxy would hold every large prompt for minutes at a gateway that is frozen behind a balancer. So a tunnel that the wallet does not know of, such as `ssh -L`, still gets 50 kB/s.

**Test.** `an_upload_whose_progress_a_proxy_hides_is_not_begun_again` failed without the fix.

**Cost.** Through a proxy, a large request that meets a frozen gateway behind a balancer is offered again after up to 130 s.

## A silent relay behind the proxy

A model that tested this found another cost, `proxied-call-waits-for-silent-relay`: a call of 100 kB whose relay fell silent took 30 s in place of 12, though a second relay was healthy.

**Cause.** A ping waits in the proxy behind the upload, so a slow line and a silent relay look the same on that connection. Heeding it would have brought the first bug back. A probe on a second connection is late on a full uplink too.

**Fix.** The probe has a control. After 8 s of silence the wallet asks its relay for the sealing key on a new connection, and 4 s later another relay. A full line delays both, and the first has a head start.
Only if the second is answered, and the first is not within twice that time again, does the allowance end early. The first offer stays open, as ever.

**Test.** `an_upload_behind_a_proxy_passes_a_silent_relay_before_its_connection_is_dead` failed without the fix.

**Cost.** One small request on a new connection for each 8 s in which a hidden upload shows nothing. With one relay, or where only the one connection is dead, the wait is still 30 s.
