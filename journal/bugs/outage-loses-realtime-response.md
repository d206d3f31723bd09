# An outage of over 30 s loses a paid Realtime response

The model that fixed sockets found it by reading. It is open, and `outage-loses-paid-realtime-response` is expected to fail.

**How it showed.** The line was down for 45 s. The response ended meanwhile, and was charged and lost.

**Cause.** A row that was settled at its start and has not ended is closed 30 s after its link is lost.

**Options.** None was tried. A session could finish once its link has been lost for some seconds, since a row that has ended is kept. Keeping it open would go on charging a wallet that has been killed.
