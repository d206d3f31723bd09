# A repeat collects its answer

This is what 0.5.0 did. [One record of a call](one-record.md) has replaced its files.

## The problem

A call whose only relay froze gave its app neither an answer nor an error for ten minutes. [An earlier error](waybills.md#an-error-within-two-minutes-cannot-be-had-too) would have lost a paid answer, since the gateway forgot it
and the wallet forgot its token. With [parking](parking.md) the gateway keeps it for a day.

## What was built

After 90 s without a sign of any gateway, the wallet saves the call's token in a file named by its request's likeness, and fails the call without stopping it. The next such request takes the file and resumes from the first byte.
If the file cannot be saved, the wait goes on.

| Option | Verdict |
|---|---|
| Derive the token from the request and the wallet's secret, and save nothing | Two identical calls would show the gateway one token, and every call would have to ask first |
| Keep the token in the proxy's memory | `wallet call` ends with its error |
| Put it into the state's entry for that call | Only proxies have entries, they last a minute, and the state's format would change |
| **A file, written only when a call is put off** | Chosen. A call that goes well pays for one failed `open` |

The token stays random, so the provider cannot work it out. Showing it again links the repeat to its own first try, as any resume does, and to nothing else.

My first build took 122 s for a call whose answer had not begun. Giving its link up counted as one more unanswered offer, and began the 30 s of offers anew.

## Where it stops

- A repeat needs the answer from its start. A busy gateway keeps only the last 128 KiB that it has sent, so a longer answer waits as before.
- The wallet draws new JSON-RPC ids for each try, and could not match the old answer to the new request. Saving the ids would mend that for plain calls, but not for MCP's sessions.
- A link that still answers pings may yet bring the answer, and is not given up.
- A request that comes hours later may be meant as a new one. For a job the old answer is what was paid for, but a `GET` wants news, so its check lasts ten minutes.

## What it costs

An app that never repeats now loses an answer to an outage of between 90 s and ten minutes, which it used to outlast. The wallet says so in its log, and in the error of an answer that had begun.
I first gave every such call that error. But a spend that has had no reply may never have arrived, and programs go by `Unsettled` to collect its refund.
