# A stopping gateway cancelled a running job, and charged for it

**Found by** a tester (a model), with `stopping-gateways-destroy-paid-job`.

**How it showed.** All gateways got SIGTERM while a job of $1 ran, and its caller's connection broke for a moment. The job was cancelled and charged in full.

**Cause.** With no other gateway to pass a resume on, a drain closed every row that had no link. That dated from before parking, when such an answer could never be fetched. A closed row counted as stopped by its caller.

**Fix.** A drain closes no paid row. The call runs, and its answer is parked for the next process.

**Test.** `a_lone_gateway_that_stops_lets_a_call_with_no_link_run_and_parks_it_once`.

**Cost.** A lone gateway now waits for calls whose callers have lost their connections.
