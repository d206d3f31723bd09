# Audio, and the start of a tool, came before the cache's line

The model that fixed [the first escapes](prompt-escapes-its-salt.md) left these. Tests: `audio_waits_until_the_servers_own_instructions_have_the_line` and `no_member_of_the_first_tool_is_sent_before_the_line`. No real cache was probed.

**Audio.** A session whose app set no instructions had no text to hold the line. The gateway now answers `session.created` with the server's own instructions behind the line, and audio waits for that.
The server's echo is kept from the app, which could take it for the answer to its own settings. Doing this only at the first audio was rejected, since it could overwrite instructions that are still on their way.

**Tools.** It was worse than was known. The line went into the description wherever that stood, so an app that wrote `parameters` first had its whole schema in front. The description now becomes the first member, also of the answer's schema.

**Still open.** A server that parses a tool and writes it anew puts the name first. Where its cache matches a few tokens at a time, and its template puts tools first, another caller can confirm that name.
`nor_is_the_first_tools_name_the_same_under_every_salt` is expected to fail. These were weighed, and none was built:

| Way | Against |
|---|---|
| A first tool of the gateway's, named by the salt | A model may call it, above all if it must call some tool. The app then pays for a call of a tool that it lacks |
| The salt in front of the name | Names are limited to 64 bytes. It must come off in every reply and stored response, but not in signed reasoning. Prompts name their tools |
| Hiding small counts of cached tokens | The wait still tells |

The first two change what every app with tools is answered, so they need measuring on a real model. None could be fetched: the hub's client failed on its timeout's setting.

**Cost.** One more event to each Realtime server. Audio waits up to 10 s for a server that never shows its settings.

**What a tester, a model, then broke.** An app's instructions that overtook `session.created` were overwritten by the server's (`gateway-overwrites-apps-instructions`). The gateway now sends none in that case.
The echo was known by its order, so an app could lose its own (`app-gets-answer-to-gateways-settings`). It is now known by its instructions.
