# Pings made an HTTP/2 server close a slow call

**Symptom.** Tomcat closed the connection 240 s into a job.

**Cause.** The gateway pinged every 20 s while a call waited.

**Fix.** [It pings once in five minutes](../unchanged-requests.md#pings).

**Tests.** `nor_does_it_keep_pinging_a_server_that_works_in_silence`.
