# A panic ends one call

## The problem

Every panic aborted its process, and overflow checks are on. A tester, a model, found [a request](bugs/many-keys-kill-gateways.md) that reached one `expect`, and ended both gateways of a
cluster for three base fees. Clippy counts 99 `expect`s, 260 indexings and 582 sites of arithmetic in the crates that a request passes. Mending the known site leaves the rest.

## Options

| Option | Verdict |
|---|---|
| Read and fuzz every site | Needed anyway, and shows no absence. The quote had a fuzzer, which never reached the step after it |
| Let Tokio catch every task's panic | The locks do not poison, so half a change of the rows or of a purse would live on. A node whose background task has died also looks healthy |
| Catch around each call into the meter, the seal and the parsers | Each of some two dozen sites needs a way to fail, new sites are forgotten, and the code between them is uncovered |
| **Catch a call's whole task, unless it holds a lock** | Chosen |

A call changes shared state only under a lock, through a channel or by an atomic that a guard puts back. So the crate `confine` wraps `parking_lot`'s locks with a count for each thread, and the hook aborts
unless the thread is in confined work and that count is zero. The crates with such state import it under the name `parking_lot`, so a new file cannot take an uncounted lock by mistake.

Calls and connections of gateways and relays already ran inside `Holder::unless_evicted`, and could be dropped there at any wait. That is the one place that confines them. Work that a shared thread does
for a call is confined where it begins: a stream's pump, a large body, a row of seals, and a batch of proofs, which is then verified one by one. HTTP/2's lock is uncounted, since its state goes with its connection.

In the wallet, a body that is read ahead ended as if it were whole when its task was dropped. A caught panic would so have cut an answer unseen, and it is now an error. A proxy's call that panics counts as
cut, so that an SDK's repeat is not paid for.

## What is left

A call that panics before it is settled is refunded in full, so a caller who finds such a bug gets free work until it is fixed. The crash refunded it too, with every other call. Settling the last metered
charge was rejected: its answer has been lost. A failed allocation, a stack overflow, a panic during unwinding, and a panic in a signer, a relay's cache or the store's client still end the process.

The debug build, which the tests run, and the lab abort on every panic, so none passes unseen.

## How it was checked

With only this change, `request-with-many-keys-kills-gateways` still reached the old `expect`. Its caller got no reply, and both gateways ran on.
`a_panic_in_any_thread_stops_the_process_unless_it_is_confined` checks the hook in a second process. The release build now has unwinding tables. Their cost in speed was not measured.
