# Prompts for one provider went to another

`pinned-models-prompt-goes-to-default` and `named-providers-tool-call-goes-to-default` were found by testers of 0.5.0, which were models.

**How it showed.** With several providers, `default` got the prompt and the money if a pinned model was named in a path, in a batch, or beside Python's `-Infinity`. It also got the tool calls of an MCP client on the older transport, whose stream was another provider's.

**Cause.** The proxy looked for a model in three places, with a strict parser, and what it could not read counted as naming none. It put the provider's name into the links of a reply's headers, but not into MCP's `endpoint` event.

**Fix.** [One reader](../../crates/wallet-proxy/src/serve/choice/mentions.rs) finds every mention of a model, as laxly as a backend would.

| Where | Then |
|---|---|
| At the top of JSON or a form, in each request of a batch, or in the query | It chooses. Mentions of different providers' models are refused |
| In a path, after `/models/` and the like | It chooses if it is pinned or has a prefix. Otherwise it may be any other step of a path |
| Anywhere else in the body, if none is in the first places | If it is another provider's than `default`, the request is refused. It may be the app's own data, so sending it there could be just as wrong |

A refusal says to begin the path with the provider's name. An `endpoint` event gets that name by the rule for links, so no `..` or absolute URL leads to a rival.

**Tests.** Both scripts, `only_the_owners_names_and_pins_choose_and_they_come_off` and `an_endpoint_leads_to_its_provider_however_the_stream_is_cut`. One row of the first had a nested `acme/m` go to `default`, and now has it refused.

**Cost.** Only with several providers: a body that names no model in the usual places is searched once more, and the stream of a `GET` is passed on by whole events.
