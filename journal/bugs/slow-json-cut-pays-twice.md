# Three more ways to lose a paid answer by pausing or on a slow line

Scripts: `slow-json-cut-pays-twice` and `pause-loses-many-small-events`, found by a model that tested the clients. Both came from [the fixes for paused readers](paused-app-loses-answer.md).
The third showed when `calls_share_a_few_kept_connections_and_an_unread_answer_holds_up_none` began to fail on busy cores.

**JSON on a slow line.** A reply of 1 MB that took over 3 s and was then cut reached the app as a 200 and a reset. The proxy holds JSON to its end only if it has a `Content-Length`, and a gateway never sends one
where the ticket is a trailer. So the gateway now says `Quietmeter-Answer: sized` if its backend declared a length. JSON-RPC is held whatever it declares, since its ids need the whole reply anyway.
Behind a gateway of 0.3.0 only [the refusal of the repeat](unnumbered-retry-pays-twice.md) guards it. That hold timed apps out, and [was taken back](held-json-times-app-out.md) with its header and its test.

**Small events.** A paused app got 7 to 11 MB of a stream of 14 MB in events of 100 bytes. Reading ahead counted each piece as at least 256 bytes. The pieces now go into one pipe of 16 MiB, which counts bytes alone.

**An unread document.** A program called the library again before it read a JSON answer of 8 MB. That call is settled only when its last byte has left the gateway, so it kept the only lane. The second call waited until
the relay cut the first off after 60 s. The old test passed only if its calls queued before the first had chosen a lane. The library now reads such an answer ahead by itself.

**Left as it was.** Any other answer that a library's caller, or a caller with no wallet, leaves unread for 60 s is still cut off once the sockets are full, as the gateway's limits say. A direct one has less room than a relayed one, whose stream holds 1 MiB.
More room in the gateway's sockets would make a slow reader look like a stopped one again.

**Tests.** `json_of_a_declared_length_is_held_however_slow_its_line_is` and `a_large_document_that_is_not_read_yet_keeps_no_lane_and_is_not_lost` failed without their fixes.
`it_reads_up_to_its_limit_and_on_as_the_reader_does` now has pieces of 16 bytes too.

**Cost.** Whatever is read ahead is copied twice more, and long JSON takes one more task.
