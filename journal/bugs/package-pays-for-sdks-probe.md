# The package paid for an SDK's probe

**Found by** a tester (a model). One upload of $0.01 cost $0.26.

**Cause.** OpenAI's SDK fetches `data:,` before its first form. The package ignored the scheme, and `Desk::read` took the target `,` for `/`.

**Fix.** A URL of any scheme but HTTP's goes to the real `fetch`. `Desk::read` refuses a target with no path, for the proxy too. Giving `fetch` a property `Response` would have stopped only this SDK's probe.

**Test.** `tests/bugs/package-pays-for-sdks-probe`. The fix costs nothing.
