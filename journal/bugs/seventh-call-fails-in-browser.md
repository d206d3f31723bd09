# A page's seventh call failed where it used to wait

Script: `seventh-call-fails-in-browser`. Found by a model that tried to break [the package's greeting](package-reports-unsent-call-as-lost.md), which caused it. No release had it.

**How it showed.** With six long jobs open to a relay without HTTPS, a seventh call failed as if the relay were down.

**Cause.** Its greeting waited in the browser's queue, under the time limit for connecting.

**Fix.** No greeting is sent while six exchanges with that relay are open.

**Test.** The script.

**Cost.** A call that begins beside six others as the network fails is again reported as lost, though it may not have left. Tabs share the six connections and count only their own.
