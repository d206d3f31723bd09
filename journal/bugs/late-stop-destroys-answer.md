# A late stop destroyed an answer that had been charged

Script: `late-stop-destroys-answer-of-app-that-gave-up`. Found by a model that tested collecting.

**How it showed.** An app timed out during an outage in which its job ended, was charged and was parked. It repeated the request some seconds after the line was back, and the job ran and was paid for again.

**Cause.** The wallet's stop was heard first, and closed the row although nothing was left to stop. A closed row says `answer_gone`.

**Fix.** A stop of a paid answer that has ended returns the refund ticket, and leaves the answer as it is.

**Test.** `a_stop_that_comes_after_the_end_leaves_the_paid_answer_for_a_repeat`.

**Cost.** An answer whose app hangs up just after its end is now parked, where its stop used to prevent that.
