# One paused download failed other callers' calls

Script: `slow-reader-fails-others-http2-calls`. Found by a model that tested backends under faults.

**How it showed.** An app paused four downloads from Node.js's HTTP/2 server. Up to 30 of another wallet's 30 calls then failed, each for the base fee.

**Cause.** Node.js resets each new stream of a connection for which it holds over 10 MB. The gateway always chose the first connection with a free stream.

**Fix.** A new call avoids a connection on which some reply has used up its window. Dropping a connection after a reset would still have failed the first call. Repeating that call is unsafe, since only `REFUSED_STREAM` says that a request has not run.

**Test.** The script, which fails on 0.4.0.

**Cost.** Up to 16 connections to a server for each thread, for paid calls and again for free ones. **Left:** once all 16 are held up, calls take the last, and can fail as before.

**It came back once,** on a machine with over ten times as much work as cores: 1 of 30 calls failed. The likely cause is that the wallet was still reading ahead, or the gateway spilling, so no window was used up, though Node.js already held the rest.
So a connection is also avoided while a download flows on it, which shows by half a window in frames of 8 KiB or more. A call can still fail if it is sent before those first bytes have come.
