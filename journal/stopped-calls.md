# What a stopped call costs

## The problem

0.2.0 cancelled the backend when its caller left, and guessed the bill. Trying bug reports of other gateways
on it showed how wrong a guess can be, in both directions:

| Stopped stream | Charged, against the finished call |
|---|---|
| About one photo, whose base64 was counted as text | 132 times |
| With a prompt that was 99% cached | 9 times |
| After 30,000 tokens of hidden reasoning | A thousandth |

The aim: a stopped call costs no more than the finished one, and at least 80% of the work done.

## Options

| Option | Verdict |
|---|---|
| A better guess | No guess sees hidden reasoning, a cache or a stored conversation |
| Run the tokenizer | The same, and the gateway would need every model's |
| Always read on | Always right, but Stop would never free the backend, even one that counts as it goes |
| A setting for each model that says "cancel" | Wrong for the one request in ten that turns on thinking or hits the cache |
| **Keep a least and a most for the work, and cancel once the least is 80% of the most** | Chosen. It charges the least |

The last rule replaced a list of cases that kept growing. Running counts make the two equal. vLLM's running counts leave out the cached
tokens, so the least takes the prompt as cached and the most as uncached, and a long prompt reads on until the answer outweighs it. The
question is asked again after each event. Nothing is cancelled before the first token, since a model may be reasoning in silence.

## Counting Anthropic's output from its text

Anthropic reports the input first and the output last, and one delta holds several tokens. I compared counts from the text with the reported
output of 17 recorded Claude answers of 23 to 128 tokens (from pydantic-ai's test recordings):

| Count | Share of the true count |
|---|---|
| Bytes / 4 | 0.63 to 1.12, so a call stopped near its end could cost more than the finished one |
| Words, plus punctuation after a word | 0.50 to 0.88. It is the least |
| My first "most": a token for each word of up to 8 letters and for each sign | 0.69 to 1.08. I had forgotten line feeds, and that names and numbers break up |
| A token for a lower-case word of up to 6 letters, else for every 3 letters, and for each other character | 0.90 to 1.50, and above 1 for 16 of the 17. It is the most |

So an agent's call, with a long prompt, is cancelled at once, and an essay from a one-line prompt is read to its end. The most is a measured
guess and no bound: text that tokenizes worse than these answers can be charged under 80%.

## Asking for running counts

OpenAI refuses fields that it does not know, so they cannot be asked of every backend. Learning the kind of backend from its replies
would leave the first call at each gateway unstoppable, and the published prices could not say what a model does. So it is a setting, whose default is
right for every backend. `dev --backend` asks the server once what it is, when it writes the price file.

## The estimate that remains

When the backend fails or never reports, the provider is at fault, so the estimate leans the other way from before: text alone,
at 5 bytes a token, and at the cached rate unless the backend said otherwise.

## Against a real server

llama.cpp from conda-forge ran SmolLM2-135M-Instruct behind `dev --backend`, with default settings and a wallet's proxy. The work is the prompt and the
tokens that the server's `/slots` showed once it was idle.

| Stream | Tokens generated | Idle after Stop | Charge, against the work |
|---|---|---|---|
| Chat, with no cap | 40 | 0.1 s | 98% |
| Chat, stopped at once | 4 of 2,000 | 0.6 s | 86% |
| Completions | 42 of 2,000 | 0.3 s | 95% |
| Messages | 39 of 2,000 | 0.5 s | 98% |
| Responses, which has no running counts there | All 60 | 4.8 s | 100% |

The shortfall is the token or two that the server makes before it notices the closed connection.
