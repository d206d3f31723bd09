# Input that a report named was billed as output

**Symptom.** Cache writes and tool results that stood only in a total were billed as output, a write of 12 hours had the short rate, and Bedrock's last counts were missed.

**Cause.** The reader knew exact names, and took the rest of a total for reasoning.

**Fix.** [Each count has a class](../named-counts.md).

**Tests.** `input_that_a_report_names_is_never_billed_as_output` and the two after it.
