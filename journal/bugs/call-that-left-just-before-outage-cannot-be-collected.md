# A call that left just before an outage could not be collected

A tester, which is a model, found this in 0.5.0. A job left 40 ms before its line went silent. It ran and was charged. The wallet gave it up after 65 s, refused its repeat, and paid for the next one.

**Cause.** A resume token was saved only if the call was thought to have left, and that took a sign of life on its connection afterwards.

**Fix.** [One record of a call](../one-record.md): every call that ends in doubt keeps its token. Whether it has left now decides only how long it waits. The store decides the rest when the repeat comes.

**Test.** `call-that-left-just-before-outage-cannot-be-collected`.

**Cost.** The repeat of a call that never left first asks for an answer, and then cancels its ticket.
