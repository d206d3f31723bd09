# A notification was taken for a subscription's answer

A model found it while testing 0.4.0. Script: `early-notification-hangs-subscription`.

**How it showed.** A node sent a notification before the subscription's id. The app got it under its call's id, and then nothing.

**Cause.** The proxy took a session's first message for the answer.

**Fix.** The answer is the first with a `result` or an `error`. Up to 1,024 notifications wait for it, since they are charged. Beside it: a backend's JSON-RPC error under a 4xx now reaches the app on a socket.
