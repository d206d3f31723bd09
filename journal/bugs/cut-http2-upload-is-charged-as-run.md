# An upload that an HTTP/2 backend never had whole was charged as if it had run

Script: `cut-http2-upload-is-charged-as-run`. Found by a model that tested backends under faults.

**How it showed.** The connection broke after 0.5 MB of 30. The call cost the base fee, said `x-should-retry: false`, and its repeat was refused. In HTTP/1.1 it was free.

**Cause.** The loop that sends the body ended alike when all had left and when the stream had failed. Only `REFUSED_STREAM` then counted as unsent.

**Fix.** A stream that fails with no reply, while some of the body is still here, counts as unsent. The call goes on to another connection or server, or is free.

**Test.** The script, which fails on 0.4.0.

**Cost.** None. A body that was queued whole, but not written, still counts as sent, as one in the kernel's buffer does in HTTP/1.1.
