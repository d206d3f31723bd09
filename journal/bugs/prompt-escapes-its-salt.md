# A prompt could escape its cache salt

Script: `odd-key-escapes-the-cache-salt`. A tester, a model, found it in 0.4.0. The manual admitted the other cases: the completions API, tools, and Realtime sessions.

**How it showed.** With `"System": null`, or `id` beside `_id` in a first message, a prompt reached the backend without its line. Its sender then found another wallet's line digit by digit, and confirmed a guess at that prompt.

**Cause.** The line was put in after the claim, where nothing can be refused. So each surprise meant that the body went on as it was.

**Fix.** `meter/src/places.rs` finds every place in the quote, or refuses the request. It minds only keys that could be taken for the one that it wants, so `id` beside `_id` is served.
Reading for the same mistake gave more ways to put text before the line, which were not tried on real servers:

| Before the line | Now |
|---|---|
| A role with a line break, which a template writes as it is | Refused |
| A second message, where a template skips the first one's role or moves a system message up | Gets the line too |
| Tools, and the answer's schema | The description of the first of each type gets it |
| A prompt of the completions API | Each text gets it. Tokens, `echo` and `suffix` are refused, unless the model says `salt` or `shared` |
| A Realtime session | Instructions and tools get a line, and so does each text item until the server shows instructions that have it. The app never sees it |

Refusing the completions route at `provision` was rejected: every price file that `dev` has written would stop loading.

**Cost.** Some prompts have more lines, each billed as input. The reserve is unchanged, so that wallets of 0.4.0 reserve enough, since a token for each byte leaves ample slack. A line from a salt of the app's own spelling changes once.
At first the completions API did reserve for a line, and a tester, a model, saw a wallet of 0.4.0 refused for 3 calls of 60. The slack does not cover a batch of dozens of very short prompts, where the provider bears the rest: `batch-of-prompts-outgrows-its-reserve`.
What a backend writes before a tool's description, such as that tool's name, is still shared. So is a session's audio while it has no instructions.

**Tests.** `whatever_a_backend_may_put_first_has_the_line` and `a_request_with_no_sure_place_for_the_line_is_refused`. 316 recorded exchanges gave the same statuses, answers and bills as with 0.4.0.
