# A call on a socket hung on a refusal with no id

`socket-call-hangs-on-refusal-without-id` was found by a tester of 0.5.0, which was a model.

**How it showed.** A node's rate limiter answered 200, with an error whose id was null. The proxy put that on its WebSocket as it was, and the call waited for ever.

**Cause.** An earlier fix covered replies that are no JSON, and passed on any that are.

**Fix.** A reply passes only if some message in it has an id. Otherwise each call gets the reply's error, or the wallet's own, under its id.

**Test.** Four more replies in `a_call_gets_an_answer_under_its_id_even_if_its_reply_has_none`.

**Cost.** A reply is scanned as far as its first id.
