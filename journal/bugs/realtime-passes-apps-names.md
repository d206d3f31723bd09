# A socket passed an app's names, dropped its beta, and hid a cap

The model that fixed sockets found them. Scripts: `realtime-passes-apps-names`, and `slow-app-loses-paid-realtime-response` for the cap.

**`response.metadata`** reached the provider. It cannot just be dropped, since an app tells its responses apart by it. The proxy sends a number, and puts the app's own back.

**`OpenAI-Beta`** was dropped, so an app for the beta met the other API. Its one value now travels in the opening's `anthropic-beta`, which every proof covers. A new header would have made old and new programs disagree on the digest.

**A cap** that other sessions had filled closed a session with "no instalment came in time". The wallet explained only an instalment that had failed, and this one was waiting. It now names the cap.
