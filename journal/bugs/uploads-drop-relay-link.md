# Large uploads made a gateway close a relay's shared connection

Script: `uploads-drop-relay-link`. Found by a model's stress testing.

**How it showed.** With 512 MiB, bursts of sixteen 30 MB uploads ended in final errors for calls that had never run, and each paid a base fee.

**Cause.** Victims are ranked by bytes times lag. A relay's connection holds 768 KiB and lags for as long as it has been quiet, so it came before the uploads that it carried. Requests that had arrived whole outlived it, and were claimed.

**Fix.** A connection that has carried streams is spared while its address holds more in streams than in such connections. A stranger gains nothing: the streams go first, and then the connections. A request whose caller has gone is no longer claimed.

**Considered and dropped.** Renewing a connection whenever one of its streams offers a spend would let anyone keep it for a few bytes, by opening streams and resetting them.

**Tests.** `a_quiet_shared_connection_outlasts_the_uploads_of_its_address`, and `one_small_stream_keeps_no_connection_open` for the other side. The fix costs one more pass over the accounts in a search for room.
