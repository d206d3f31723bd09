# Three replies that said too little were billed wrongly

The model that fixed sockets found them by reading.

| Case | Was | Is | Test |
|---|---|---|---|
| Live transcription that the app clears | Free, since nothing reports it | For each word, a token of output and a fifth of a second of audio | `words_that_are_cleared_are_charged_for_once` |
| A Realtime report with no details | All text | Audio, beyond a token for each byte of text that the session has seen, if it has had audio | `in_a_report_with_no_details_what_cannot_have_been_text_is_audio` |
| An MCP server's maintenance page as a 202 or a stream | The tool's price, since the result might come elsewhere | The base fee | `a_reply_that_speaks_no_mcp_costs_the_base_fee_under_any_status_or_label` |

Both estimates err in the caller's favour. Turning a clear into a commit would give a true report, but would put the audio into the conversation.
An empty stream stays charged, since that is how a server ends a cancelled call. So does a 202 with text or JSON, which servers send when they accept one.

A tester, a model, broke the first form of all three.

| Script | What was missing |
|---|---|
| `clear-bills-transcription-twice` | An item that was not in the buffer is reported after all. Its estimate now comes off that |
| `servers-own-prompt-is-billed-as-audio` | A server adds text of its own. The audio that has passed is now a second bound |
| `keep-alive-makes-resumed-tool-free` | A stream with an event's id promises its result, whatever else it says |
