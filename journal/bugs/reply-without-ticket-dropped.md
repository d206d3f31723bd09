# The wallet guessed where a reply came from

`reply-without-ticket-dropped`, `balancer-holds-speech-back` and `free-route-looks-like-outage`, found by models that tested the connectors and the clients.

- When the store was out of reach at settlement, the reply came without a ticket. The wallet took a 303, a backend's error, or at a direct wallet a long
  200, for a stranger's page, and threw away what it had paid for. Its check for that needed the very store that was down.
- The proxy took a reply without `X-Accel-Buffering` for a whole one, and nginx removes that header. So speech was held back for a ticket that nginx
  drops too, and the receipt stayed 404.
- On a free route a backend's HTML 404 or plain 500 passed for a balancer's page, and a reply that took over 10 s for an outage.

In each case the wallet inferred from side effects what the gateway could simply say. Every reply to a request that has been let through now carries
`Quietmeter-Answer: whole` or `open`, and no refusal before that does. A captive portal does not send it, so plain HTTP keeps its guard. A sealed reply that
is no refusal counts as an answer even without it. The proxy looks a missing ticket up for 2 s at the end of the reply.

A free call now waits for as long as its connection lives. No store can say whether it is running, and behind a balancer a frozen gateway looks like a
long poll. So after 10 s it goes to a second hop as well, which is safe because free routes are all `GET`.

Tests: `a_backends_error_without_a_ticket_reaches_the_app_with_its_receipt`, `a_free_route_may_be_slow_and_may_fail_in_its_own_words` and
`speech_flows_though_a_balancer_hides_how_it_is_sent`.

Cost: one header. A slow free request runs twice. Until its gateways are upgraded, a wallet gives no `quietmeter-cost` for a short reply that is not JSON.
[A later fix](slow-free-call-runs-twice.md) removed the second run.
