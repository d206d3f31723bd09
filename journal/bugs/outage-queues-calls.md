# In an outage, calls took minutes to fail

Models found all three. The wallet's `caps.rs` has the tests.

**`outage-queues-calls`** and **`price-outage-queues-calls`**, from the first independent check of 0.3.0 and a reading of the code. Calls took turns at fetching heads
or prices, and shared only a success. So each sat out the same timeouts, and the fortieth waited over ten minutes. Waiters now share the failure of any fetch
that began after they arrived (`turns.rs`). One that began earlier is not shared, since it may have failed just before the network came back.

**`outage-tries-every-lane`**, from testing of the wallet. With no gateway behind the relay, a call tried to renew one lane after another, for 30 s each, since an
unanswered built-in call did not count as a failure. It now does. The call tries a second lane, and then ends in a retryable 503: the app's request has not left.

Cost: none.
