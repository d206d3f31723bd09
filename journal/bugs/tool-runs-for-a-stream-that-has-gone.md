# A tool ran and was charged for a stream that had gone

The recorder found it, in `promises single`. Test: `a_tool_whose_stream_has_gone_is_refused_unpaid`.

**How it showed.** On MCP's older transport, a session's gateway was killed and restarted while its wallet was cut off. The wallet then posted a tool call, 0.3 s before it learned that the stream was lost. The tool ran and was charged, and no result could come.

**Cause.** The call's gateway asks the stream's whether the result will come there (T7). It refused the call only if that gateway was out of reach. "No such stream" was read like "I cannot match this call", which is charged when the server accepts it.
A stream that had ended gave that second answer too, and a batch asked nothing.

**Fix.** A stream that has ended now gives no answer, as a forgotten one does, and a priced call that gets none is refused unpaid. A batch asks as well, with a URL that nothing matches, since an earlier gateway would take a new kind of question for no answer.
A false address gains a caller nothing, because nothing runs.

**Cost.** One more round trip between gateways for a priced batch on that transport.

**Two more ways were suspected.** A batch beyond the route's `max_batch` would ask no stream, but MCP refuses such a batch before it is paid for. The other has [its own entry](path-named-session-outlives-its-stream.md).
