# A reply that died with its backend's machine cost its price

Script: `vanished-server-makes-broken-reply-cost-its-price`. Found by a model that checked its record of calls against the promises of 0.5.0.

**How it showed.** A backend lost power in a download and in an event stream. Each app gave up after 30 s of silence, and paid the whole price for a tenth.

**Cause.** A stop looked whether the backend was dead only before the reply's first byte.

**Fix.** It looks at any stage, where that changes the charge. In HTTP/1.1 the machine must acknowledge the close within 20 s, and in HTTP/2 the connection must show life.
A close cannot pass a request's unread body, so a connection with unacknowledged bytes counts as alive. Otherwise a long upload would make any stop free.

A machine that has restarted answers a close with a reset, as a living server may. So silent connections are probed every 5 s, where the first probe took 30 s, and such a reset ends the call by itself.

**Test.** `a_stopped_download_costs_its_price_unless_its_backends_machine_has_vanished`, in which a filter makes the backend's socket drop every packet.

**Cost.** Two packets every 5 s for each silent connection. **Left:** a stop within 5 s of the machine's return is still charged.
