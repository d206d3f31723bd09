# A backend's death before its trailer cost the maximum

Script: `http2-death-before-trailer-costs-maximum`, which is its test. A tester, a model, found it in 0.4.0.

**How it showed.** An HTTP/2 backend was killed after a body of the declared length, and before the trailer with its units. A job of $0.03 cost $6.

**Cause.** A failure to read the trailer counted as an orderly end without one.

**Fix.** The body is delivered, and the call is charged as any that its backend broke off, for what had been reported. The provider loses that job's price.
