# The package never got the last bytes of a reply that broke off

**Found by** a tester, which is a model, on real processes: `package-hangs-on-broken-reply`.

**How it showed.** A backend sent the first of two images and died. The package lacked the last 15 to 40 kB of that image, which cost $0.50, and its `fetch` hung for ten minutes.

**Cause.** The relay passed the gateway's reset on. Over HTTP/1.1, hyper then drops what it has buffered, even a head. Each resume lost the same bytes, so the wallet never asked from the offset
at which the gateway says `answer_gone`, and took itself for cut off. Chromium hung over HTTPS too, presumably since it drops unread bytes at a reset.

**Fix.** The relay ends a sealed reply that has broken off in good order. A reply without its last sealed chunk was always a broken one, since no relay is trusted, so wallets of 0.4.0 resume it too.
Any other reply is still reset.

**What lost.** Flushing before the reset mends only the relay's own buffer, and not the client's. Telling the break inside the seal needs a new format, and both ends to have it.

**Tests.** The script, and `a_sealed_reply_that_breaks_off_ends_with_no_reset_and_nothing_added`. The two tests that a cut reply does not look whole now use an unsealed one.

**Cost.** An outside client of Oblivious HTTP no longer has a reset to go by, and must check for the last chunk.

**What is left.** Another relay, such as nginx, still passes the reset on. The package was not tried behind one.
