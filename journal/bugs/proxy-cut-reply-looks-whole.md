# How the proxy's connections ended

Three bugs in the proxy's sockets, found by models. `serve/connection.rs` has the fixes, and the wallet's `cut_replies.rs` the tests of the first two.

**`proxy-cut-reply-looks-whole`**, from a reading of the code. In HTTP/1.0, which nginx speaks by default, a close ends a whole reply, and the proxy closed in
the same way after half of one. A socket now has `SO_LINGER` 0 from the start, and loses it only after an orderly end. Setting it on an error would have
missed a proxy that is killed.

**`too-large-looks-like-outage`**, from use as a newcomer. The proxy answered 413 and closed with the body unread, so Node and urllib saw a broken pipe, and
SDKs uploaded 33 MiB twice more. After its last reply the proxy now reads on for up to 10 s. That covers the guard's 401 and 403 too, and an app that
sent `Expect: 100-continue` simply closes.

**`slow-reader-cut-off`**, from the first independent check. An app that read 16 kB/s was cut off and charged in full. Linux wakes a writer only when a third
of its buffer is free, which at 4 MB took over the 60 s that a relay allows. The socket now holds 32 KiB unsent. The stream's window of 1 MiB was
suspected too, wrongly: h2 announces new room at once when the sender has none left.

Cost: an idle connection that times out ends in a reset, and a fast download takes more writes.
