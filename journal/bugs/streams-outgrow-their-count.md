# A flood of HTTP/2 streams took a gateway past its memory

No script. Found by the test `streams_and_frames_of_http2_give_way_as_connections_do`, which failed in a whole run of the tests, and then in 2 runs of 12 by itself.

**How it showed.** A gateway with `memory = "1GiB"` peaked at 954 to 1,043 MiB under unpaid streams.

**Cause.** A stream was counted as 12 KiB in all. The state of its task alone had grown to 12,408 bytes, before the allocator's rounding and the stream's own records.
Nothing tied the figure to the code.

**Fix.** A stream is counted as 18 KiB, and `a_stream_is_counted_as_no_less_than_it_takes` holds that figure against the task's real size. By that size, the old figure fails it.
The flood test is unchanged, and peaked at 719 to 761 MiB in six runs.

**Cost.** A third fewer streams fit in the same `memory`. [HTTP/1.1 and TLS](tls-outgrows-its-count.md) had the same fault.
