# An old `wallet` file brought back a relay that was dropped under 0.3.0

Script: `old-file-brings-dropped-relay`, found by a model that tested the clients.

**How it showed.** With 0.3.0 the owner left a chosen relay or a proxy for the provider's listed relays. After the upgrade an old `wallet` was put back, and the dropped one carried the calls again, with no note.

**Cause.** Routes from 0.3.0 have no time. [The rule for two of those](old-file-drops-chosen-relay.md) named a proxy and a chosen relay, and forgot the listed ones.

**Fix.** There is no separate rule any more. With equal times, the route in `wallet.public` counts as the later one, and so stays unless it hides nothing.

**Test.** `of_two_routes_without_a_time_the_one_saved_last_stays_unless_it_hides_nothing` failed without the fix.

**Cost.** If 0.3.0 crashed between the two writes of a change away from the listed relays, the owner is told that those stay, and has to choose again.
