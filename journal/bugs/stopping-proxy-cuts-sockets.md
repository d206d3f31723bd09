# A stopping proxy cut its sockets at once

A model found it while testing 0.4.0. Script: `stopping-proxy-loses-socket-calls`.

**How it showed.** A call with three seconds to go was charged and not answered. `stopping-proxy-cuts-sessions`, written for the fix, showed the same of a Realtime response and of 301 notifications.

**Cause.** `Upgrade::run` dropped the talk at the signal.

**Fix.** The signal only begins the finish, and the wallet asks each session's gateway to finish too. After its close frame the proxy waits while the kernel still holds bytes for the app. [Finishing](../finishing.md) has the design.

**Cost.** The close code is 1012, and was 1001.
