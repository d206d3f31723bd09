# A relay that was 2 s behind threw away paid answers

Scripts: `late-relay-loses-calls` and `slow-gateway-link-loses-answers`. The first was found by the first independent check of 0.3.0, and the second by a later tester. Both were models.

**How it showed.** With a gateway's bytes 3 s late, a call ran and was charged, and the relay answered that it had lost it. So it did on an idle line with a steady round trip of 1.4 s.

**Cause.** Life was judged by pongs alone, and they wait behind replies.

**Fix.** A link is *late* when its pong is, and then other links are preferred as before. It is *silent* only while no byte comes either, and a call is given up only after 2 s of that.

That alone would have moved the second case to round trips over 2 s. So the time that the last pong took does not count as silence.
A round trip that grows by more than 2 s at once still looks like a frozen gateway, until its first pong.

**Tests.** `a_call_is_kept_while_its_gateways_bytes_keep_coming` and `a_call_to_a_distant_gateway_is_kept_though_its_pongs_take_seconds`.
The second also passed with the allowance for the round trip taken out, probably because the relay's own fetches keep a link from falling quiet. So no test shows that part yet.

**Cost.** A distant gateway that freezes is noticed a round trip later.
