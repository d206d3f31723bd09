# A large paste left the web wallet's button at Stop

**Found by** a tester, which is a model, in Chromium: `large-paste-jams-page`.

**How it showed.** After a paste of 6 MB, no prompt could be sent until a reload.

**Cause.** Each drawing saves the conversation in sessionStorage, which throws when that is full. The first came after the call was marked as running, and before anything would clear that.

**Fix.** A save that fails is reported, and stops nothing.

**Test.** The script.

**Cost.** None. A reload brings back the conversation as it last fitted.
