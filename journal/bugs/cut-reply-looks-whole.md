# Half a reply arrived as a whole one, and a 204 arrived with a body

Scripts: `cut-reply-looks-whole` and `empty-stream-spoils-connection`. The first was found by the first independent check of 0.3.0, and the second by a later tester. Both were models.

**How it showed.** A reply without a length whose backend reset the connection ended as a whole 200. So did any broken reply to an HTTP/1.0 caller. A backend's 204 to a request for a stream
went out with chunks, which the caller's next call read in place of its answer.

**Cause.** A failed read and a close were one fault. A reply without chunks ended in a close either way. And any 2xx could be a stream.

**Fix.** A failed read is now `Fault::Broken`, which ends no body. The connection remembers it, because the kernel reports a reset only once. A socket that carries a reply without chunks is set to reset
from the reply's head until its last byte, which also covers an eviction or a crash. A 204 is never a stream, and the HTTP/1.1 front writes no body after one, whoever asks.

**With TLS.** A close without `close_notify` was at first left to end such a body, since common servers close so after every whole reply. `cut-tls-reply-looks-whole`, by a model, then showed half a table as a paid 200.
Such a close is now a break, unless the body shows its own end, as JSON, JSON-RPC and a model's stream do. The cost is that those servers must give any other reply a length or chunks.
`whole-tls-reply-fails` shows that cost, and cannot be mended beside the other: a server that has finished and one that is killed send the same records and the same close. Learning from health checks which servers never end their TLS would not help,
since a cut reply of just those servers would look whole again.

**Tests.** `a_reply_that_is_cut_never_ends_as_a_whole_one_does` and `a_stream_that_is_answered_with_204_has_its_ticket_in_the_head_and_no_body`. The fix costs two system calls for a reply in HTTP/1.0.
