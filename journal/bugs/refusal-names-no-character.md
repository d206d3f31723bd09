# The proxy's refusal of a bare quotation mark did not show the character

A model found it while testing 0.4.0. Script: `sold-path-has-no-route`.

**How it showed.** `curl` sends a `"` in a query as it is, and got a 400 with no body.

**Cause.** Hyper refuses such a URL, as RFC 3986 allows. The proxy had since learnt to replace hyper's empty reply, but its advice spelled the mark in words.

**Fix.** The message shows each character that must be encoded. Serving the request would take a second HTTP parser in front of hyper, to tell a request's line from a body.
