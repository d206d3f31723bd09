# Long messages both ways stalled a session

A model that tested 0.4.0 left it as a lead, and the model that fixed it wrote `crossing-messages-stall-session`.

**How it showed.** The app sent 12 MiB while the server sent 24. One event of 27 came, and after 30 s the session failed.

**Cause.** The gateway read nothing from the backend while it wrote, and nor did the backend.

**Fix.** `WebSocket::exchange` does both at once. The 30 s now count from when anything last moved.
