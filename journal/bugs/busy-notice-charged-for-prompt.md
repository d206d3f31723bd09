# A backend that said it was busy was paid for the prompt

Script: `busy-notice-charged-for-prompt`. Found by a tester of the meter's fixes, a model. It came from the fix of [free-embeddings](free-embeddings.md).

**How it showed.** `{"detail": "busy"}` as a stream's only event, a notice with a timestamp, MiniMax's rate limit and a web page that began with a comment each cost 12,001,000 nano-dollars, where 0.3.0 charged 1,000.

**Cause.** That fix took all that was not on a list of failures for an answer. The list had a closed set of keys and three openings of a page, and streams never consulted it.

**Fix.** A notice is told by its structure: no member has room for an answer, or it is short and gives a failure as its state. Any markup is a page, and short plain text is a notice. A stream with no output that ends in a notice is a failure.

**Test.** In the meter, `a_models_notice_costs_the_base_fee_in_any_shape`.

**Cost.** A true answer of up to 1 KiB of plain text, with no JSON around it, goes for the base fee. Nothing tells it from an error.
