# What the wallet tells an app

## Tokens

The first plan was for the wallet to read `usage` from each reply. That fails for the commonest call: a chat stream has no usage unless the app asks
for it, and the gateway takes out what it asked for itself. So the gateway, which has the counts already, sends them in a header or a comment line. That
is about 25 bytes a call. An estimate sends none, so that a guess never looks like a count.

## Cost and balance

A whole reply's refund ticket follows its body, as a trailer. The proxy holds such a body until the ticket is saved, and can then put the cost in a header. An
SDK loses nothing, since the body's last chunk waited for the ticket before. A reply that the gateway passes on piece by piece is never held.

| For a stream | Verdict |
|---|---|
| A trailer | The SDKs have no way to read one |
| A comment line | The SDKs drop it, and a hand-written parser may choke on it |
| An event, or a field in the last one | Changes what the backend said |
| **A header that names a receipt** | Chosen. One more request on loopback, only for an app that cares |

## `wallet run` takes any key

A token in `OPENAI_API_KEY` would keep the machine's other users off the port. But many apps pass a key of their own, and "unmodified" has to include
them. `serve --token-file` is there for shared machines.

## `/v1`

Always adding `/v1` would break a provider that sells `/rpc`. The price table decides: a path that it sells stays as it is.

## The wheel

It holds the one binary, not a Python module, so one wheel serves every Python and the proxy stays the only interface. maturin builds with other features than
`cargo test` does, so a plain `maturin build` in CI would compile most of the workspace again. The check names a stand-in for Cargo that reports the
tested binary, and takes 31 s. `tests/install wheel` makes the real one.
