# Exact reserves linked a wallet's calls

`exact-reserve-links-calls`, from the first independent check of 0.3.0, and `max-day-reserve-links-calls`, from a reading of the code. Models found both.

Where a call's tier did not fit `--max-call`, `--max-day` or the balance, the wallet reserved the price itself. That is the prompt's length to the byte, and a
record keeps it for a year. Such records stood out from all others, and sorting them gave a conversation in order.

All three places now use `round_reserves`: the price rounded up to one digit if that fits, else to two, and so on. A fixed ladder would have refused calls that
the wallet can afford. This one never has more digits than the limit itself, so a cap that a person typed gives only a few values.

Test: `a_reserve_that_is_no_tier_does_not_give_the_length_of_the_prompt`.

Cost: such calls hold up to twice their price while they run. A balance within a hair of the price still yields a reserve of many digits, and a round
reserve that is no tier still shows that some limit was near.
