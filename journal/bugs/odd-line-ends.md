# A stream's report was missed for how its lines were written

Script: `odd-line-ends-misbill-streams`, which is its test. A tester, a model, found it in 0.4.0.

**How it showed.** With CR for line ends, or an unknown field first, a job of $0.01 cost $1.20, and a tool that was turned away cost its price.

**Cause.** The walker that follows JSON knew only LF. And the meter of units took a stream for sound if its first byte began no known field.

**Fix.** The walker knows all three line ends, and that guess is left to speech and to mislabelled JSON. The parser of models' events was not reused, since it holds each event whole and the walker keeps nothing. It costs nothing.
