# `serve` exited if it started offline after a change of key

Found by a model that checked its record of requests against the promises.

**How it showed.** A wallet had heard of a new refund key and had yet to fetch its proving key. Started while no relay could be reached, `serve` exited, and its apps found no proxy.

**Cause.** It loaded the proving key before it listened. In generation 0 that reads a file, and later it may be a download.

**Fix.** A passing failure no longer stops the start, since each call loads the key anyway. A damaged or false key still does.

**Test.** `a_proxy_starts_offline_without_the_new_proving_key` failed before the fix. The fix costs nothing.
