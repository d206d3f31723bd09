# A collected answer had the first try's JSON-RPC id

A tester, which is a model, found this in 0.5.0, and a test of ours met it too. A JSON-RPC service was sold on a `per-call` route. Call 2 got the lost answer of call 1, under that id.

**Cause.** Any body that mentions JSON-RPC is known without its ids, but only routes of that kind were kept from collecting.

**Fix.** No such body is collected, however it is sold. Its repeat is refused once.

**Test.** `nor_is_a_repeat_under_a_new_json_rpc_id_paid_for`.

**Cost.** Such a call now waits ten minutes behind a silent relay, as other JSON-RPC does.
