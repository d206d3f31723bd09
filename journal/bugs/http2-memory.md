# Callers who paid nothing took a gateway past its memory

Scripts: `http2-memory` and `sealed-head-has-no-limit`. Found by the first independent check of 0.3.0 and by a reading of the code, both by models.

**How it showed.** Over HTTP/2, each of three things took a gateway past 2 GiB: bodies that went on arriving after a refusal, sealed replies that were never read, and long heads. A sealed head of 1.4 MB was served.

**Cause.** Limits held in HTTP/1.1 and not on the other ways in.

**Fix.** A stream is counted with its head, and with each sealed piece that waits. Once its reply begins, the rest of its body and its trailers are dropped as they come. A connection reports its own buffers, and one that is mostly
unpaid is not read while memory is gone. The limit on a head is checked where every front builds one.

**A wrong first idea.** Counting unread bodies on the connection alone, as a relay does, is not enough. One paying stream makes a connection safe from eviction, and its other streams would look too small to evict.

**Tests.** `bodies_heads_and_sealed_replies_that_wait_in_http2_count_against_memory`, where a gateway of 1 GiB took 3,179 MiB before the fix, and `a_sealed_head_has_the_limit_of_any_other`.

**Cost.** A lock around the connection's socket, and a few counts for each call.
