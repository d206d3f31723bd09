# A mistyped port meant port 80

Script: `bad-port-means-80`. Found by use as a new user would.

**How it showed.** A backend's URL with `:80000` or `:8O00` was taken. Whatever listened on port 80 got the key and the prompts, and `status` was healthy.

**Cause.** `http::Uri` parses such a URL, and its `port_u16` is `None` both for no port and for an unreadable one.

**Fix.** One function, `port_in`, tells the two apart. The topology refuses the URL with its line, and the gateway refuses it in an old bundle. The wallet's own check now uses it.
Every other use of `port_u16` was read: the relay's two compare the URL with its parts and were right, and the wallet's proxy variables had the same mistake.

**Tests.** Three rows of `a_wrong_setting_is_refused_with_its_line`, which failed before, and `a_port_is_read_or_refused_and_never_dropped`.

**Cost.** `host:` and port 0 are refused too. The first is valid in a URL, but is far more likely a variable that was not set.
