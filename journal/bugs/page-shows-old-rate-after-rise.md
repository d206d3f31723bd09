# The page showed an old rate, and reported no rise

**Found by** a tester (a model), with `tests/bugs/page-shows-old-rate-after-rise`, which is the test. It said $4 while it paid $7.

**Cause.** It loaded the models once, and dropped the wallet's notes.

**Fix.** It shows the note of a rise under the rates, and draws those again then, after each answer, and whenever the chat is opened.

**Left.** The wallet learns of a rise at its next fetch of the prices, and a call brings none on within 10 s of the last. So the report can come up to 75 s after the first dearer answer.
The test first allowed 10 s, and failed once for that reason.
