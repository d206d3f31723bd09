# LangChain and viem repeated a lost call unrecognised

Scripts: `langchain-retry-pays-twice` and `rpc-retry-pays-twice`, found by a model that tested the real clients with their default settings. 0.3.0 has no guard at all.

**How it showed.** The line broke once as an answer came, and the proxy said 502 `answer_lost`. The client repeated the request by itself, and a call of $1 ran twice and cost $2.

**Causes.** The [guard against repeats](held-json-times-app-out.md) believed that a client which numbers its tries heeds `x-should-retry`, and that the number 0 means a new call. LangChain for JavaScript turns the SDK's retries off and makes its own,
so each try has the number 0. It also retries a 410. viem gives each try a new JSON-RPC id, and the guard compared bodies before the wallet had renumbered them.

**Fix.** The number no longer says whether a request is a repeat: after any lost answer, the next request like it is refused once. The refusal is a 400, which is final for LangChain, viem, curl and the SDKs.
JSON-RPC bodies are compared as they are renumbered, on any route.

**Set aside.** Refusing a repeat after the app's own time limit. The wallet sees only a hang-up, which is also how a user stops a call before asking again. An app that sets a limit and retries wants a second try, and pays for both at any API. The manual now says so.

**Test.** `a_repeat_is_known_whatever_its_number_or_its_json_rpc_id`. Both of its cases failed without the fix.

**Cost.** An app on a vendor's SDK that means to send a lost call again within a minute now gets one 400 first, as other clients already did.
