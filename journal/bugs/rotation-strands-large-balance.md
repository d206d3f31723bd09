# A rotation stranded part of a very large balance

**Found by** a tester, which is a model, on real processes: `rotation-strands-large-balance`.

**How it showed.** Of deposits of $200,000, $281,000 and $150,000, $52,125 never crossed, and expired after twelve renewals that succeeded.

**Cause.** A lane holds $281,474, so the money stayed in several. Each was given whole gates, and wasted the room that it did not fill.

**Fix.** Before each gate, a merge of part of another lane fills the sender. The lane that has gates stays the sender: otherwise paying for the page could make another the largest,
and the two would take turns for ever.

**Test.** `more_money_than_one_lane_holds_crosses_whole`, which also fails with the fix left out.

**Cost.** A merge and up to one page for each gate, only while more than one lane's worth is left.
