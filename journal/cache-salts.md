# A prompt cache for each conversation

## The problem

The wallet removed `cache_salt` as a field that could identify, so all callers had one prompt cache. A caller who sends a guess at another's prompt reads from `cached_tokens`, its charge or its
wait how much of it was right. This was found by reading the code.

## How the backend is made to keep callers apart

| Option | For | Against |
|---|---|---|
| Hide the count, and bill all input as fresh | Needs nothing of the backend | The wait still tells, and agents lose the cached rate |
| Pass `cache_salt` on | The prompt is unchanged | Vendors refuse fields that they do not know, and other servers ignore it in silence |
| Pass it on, and drop it after a 400 | No setting | A server that ignores it looks safe |
| Begin the prompt with a line | Works on any prefix cache | The model reads 31 bytes more, and the caller pays for them |

The line was made the default ([until it met a real model](unchanged-requests.md)), since it alone is safe where the operator has said nothing. It holds a hash of the salt. With the salt itself there, a caller could find another's line a token at a time.
It joins the first message and is not a message of its own, since some chat templates refuse a system message, or a second one.

The design gave the method to each pool. It went to each model's entry in the price table, because pools are not published, a wallet must know the method before it sends the prompt, and the line
must be in the reserve. A prefix that the operator lists as public was left out.

## Which calls share a salt

| Option | Against |
|---|---|
| One for the wallet | It is a pseudonym. It is there as `--share-cache` |
| A keyed hash of the prompt up to its first answer, which needs no memory | Examples in a prompt look like answers, so every call of such an app is linked |
| Any request that extends an earlier prompt | Two conversations that begin with "hi" are linked |
| **One that repeats an earlier prompt and its answer** | The wallet must read replies of three APIs |

An answer is known by the id of its first tool call, or else by a hash of its words without white space, since apps reshape a message when they send it back. If two conversations match, neither's salt is used.
A miss costs one uncached turn and never a link.

The first version took the deepest turn that it remembered. A model that tested it began a chat with "hi" and a stock greeting, restarted the proxy, and began another alike. The first went on with the second's salt.
So only a request's last answer counts now. That alone would still link them if the first had got no further than the greeting, since both would then continue one turn. So a salt also follows only the first branch,
and its retries. The wallet cannot tell such a pair from an edited message or an agent's side request, so each later branch costs an uncached turn.

## What it costs

A system prompt is no longer cached between conversations. Each `wallet call` and each restart of the proxy begins with an empty cache. No real vendor or model server was reachable for this,
so the tests check what a backend is sent, and not what its cache then does.
