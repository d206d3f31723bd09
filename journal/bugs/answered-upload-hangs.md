# An HTTP/2 backend that answers an upload and reads no more holds it for ten minutes

Script: `answered-upload-hangs`, found by a model that tested the clients.

**How it showed.** A Node.js backend read the start of 300 kB, ended a 200, and neither read on nor reset the stream. The app heard nothing for 600 s, and then got 502.

**Cause.** The gateway stops an upload only at an error, since a backend may answer first and read later. `Shared::poll_stalled` then times out although the reply is whole.

**Fix.** Until it reads again, a backend that has only paused looks the same, so a shorter wait would cut its upload. So nothing is cut. Once the reply is whole and the upload has stalled for a second,
the reply goes to the caller and the rest of the body stays on offer in a task of its own, for 600 s without progress. Its memory stays counted, and a stopping gateway waits for it.
Keeping it in the call's task would have held up the next request on an HTTP/1.1 caller's connection.
