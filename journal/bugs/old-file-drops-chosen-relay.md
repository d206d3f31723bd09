# An old `wallet` file changed or erased the owner's relay or proxy

Scripts: `old-file-drops-chosen-relay`, found by a model in the first independent check of 0.3.0, and `old-file-brings-dropped-proxy` and `serve-erases-proxy`,
found by a model that read the code and then ran it.

**How it showed.** After a backup of `wallet` was put back, calls went through the relay or proxy that the owner had left, with no note. Under a running `serve`, the
provider's next change of name erased the SOCKS5 proxy for good.

**Cause.** There were two. The route in `wallet.public` won only if it was of a more hidden kind, so of two relays or two proxies the old file's won. And that rule was
applied by two readers, while other code loaded the file and saved it without the rule. `gateways URL` and `repair` had the same hole as `serve`.

**Fix.** A route records when its owner chose it, and the later choice wins unless it hides nothing. The time only rises, whatever the clock does, and the higher one is
kept even when the older route wins. `Identity::load` itself gives the route in force, so no caller can forget to. Between two files of 0.3.0, which have no time,
a proxy or a chosen relay in `wallet.public` wins.

**Set aside.** Letting `wallet.public` always win would undo a choice after a crash between the two writes. A count in place of a time would let a copy from
another machine win by having been changed more often.

**Tests.** Both in `crates/quietmeter/tests/wallet/old_routes.rs` failed before the fix.

**Cost.** The route has a new field in format 3. Older files read as 0.
