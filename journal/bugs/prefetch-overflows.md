# Gateways aborted on a prefetch

After the [faults at full size](../full-size-of-0.4.0.md), `status` listed five gateways as down that nobody had killed. Each had logged `attempt to add with overflow` in `Span::prefetch`.

Before it handles a batch of frames, a connection asks the processor for each stream's task, from 16 bytes before the waker's data. A gateway sometimes polls a stream with an empty waker,
as when it looks whether the caller has hung up. That waker's data is null, so the address wrapped round, and adding the length overflowed. Release builds check overflow and abort.

It takes a frame for the stream before the next real poll. No test and none of the 18 million calm calls before had met that, and the run with faults met it five times, once before any fault. A caller could probably have caused it on purpose. No release had the code.

The sum now saturates, which covers every span and not just this one. The unit test fails with the same message without that. The crash was not reproduced on real processes.

The lab did not report the crashes, beyond some nodes that it could not read. Always end a run on other machines with `status`.
