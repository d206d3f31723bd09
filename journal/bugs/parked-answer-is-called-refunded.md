# A charged call was told that its refund was safe

A tester, which is a model, found this in 0.5.0. After an outage the app read "Its refund is safe". The advice to send the request again went only to the proxy's log, and a collected answer had no receipt.

**Cause.** The error was that of any unsettled spend, and a collected answer had no payment.

**Fix.** Such a call has its own error, `Uncollected`, whose message says what to do. The entry keeps what finds and checks the refund ticket, so a collected answer has its receipt.

**Test.** `parked-answer-is-called-refunded`.

**Cost.** A Rust program that matched `Error::Unsettled` for such a call must match `Error::Uncollected`.
