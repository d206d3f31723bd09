# A wallet that only allowed or withdrew was lost to its words

**Found by** a model, in `each_figure_is_right_after_every_step`: a slot said that no page had been filed for a lifetime, seven epochs after the last.

**How it showed.** An owner deposits and tops up a fleet, and never makes a call. A lifetime after its first page, `recover` finds none of the money, though the wallet has run all along. Script: `owner-who-only-allows-is-lost-to-its-words`.

**Cause.** A search begins at a signpost or at page 0. Only upkeep files signposts, and `allow`, `take-back` and `withdraw` did none. Nor did they renew the lanes that they did not spend from.

**Fix.** They do the upkeep first, if the last signpost is two periods old.

**Cost.** That upkeep, at most once in a quarter of a lifetime. Before a withdrawal, its time may link the wallet's allowances to the payee.
