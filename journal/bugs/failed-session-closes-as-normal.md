# A backend's failure reached the app as a normal close

A model found it while testing 0.4.0. Script: `failed-session-closes-as-normal`.

**How it showed.** The server closed with 1011 in mid-response, and the app was told 1000.

**Cause.** Every close frame was one cause.

**Fix.** The app gets the server's code, and its reason with the key masked. A 1000 or 1001 while work is running becomes 1011. Subscriptions take the same way.
