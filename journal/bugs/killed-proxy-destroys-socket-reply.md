# A killed proxy destroyed a socket's reply, and the repeat was paid for

Script: `killed-proxy-destroys-socket-reply`. It was found by reading.

**Cause.** The app left the roll once its reply was written. A dead process's kernel goes on sending that, but answers the app's next message with a reset and drops the rest.

**Fix.** A ping follows each paid reply, and the app leaves the roll at its pong.

**What it costs.** Ten bytes to the app and 14 back, on loopback. An app that has read its reply and not yet the ping has one identical call refused if the proxy is killed just then.
