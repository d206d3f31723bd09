# A repeat paid again while the gateway with its answer was away

A tester, which is a model, found this in 0.5.0. Gateways came back one by one after a power cut. Half of the repeats paid again, with no word to the app.

**Cause.** After any failure to collect but silence, the wallet paid. It did not tell "ask again" from "gone".

**Fix.** [One record of a call](../one-record.md): only the store's word lets a repeat pay. An answer that is out of reach gives `answer_lost`, and its entry stays.

**Test.** `repeat-pays-again-while-parked-answer-is-away`.

**Cost.** If a gateway is gone for good, that request is put off for ten minutes, and then refused once.
