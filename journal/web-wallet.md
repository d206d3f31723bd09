# A wallet in a web page

Nobody could pay without a proxy on Linux or macOS. The [package](javascript.md) puts the wallet in a browser. This is about the page on top of it,
and what relays needed.

## Relays

A page on another origin could not read a relay's replies. Allowing any origin is safe, since a relay takes no credentials and shows everyone the same.

The harder part is the preflight. A content type of `message/ohttp-chunked-req`, or any header of ours, makes a browser ask first. It caches the
answer for each URL, and calls go to 64 sector URLs on each relay, so most of a user's first hundred calls would have waited one more round trip.

| Option | |
|---|---|
| Answer preflights with a long `max-age` | Kept for other clients, but it does not help a first call to a URL |
| One URL, with the sector in the body | Changes the sealed format, which stock clients of Oblivious HTTP speak |
| **Take a call with no content type, and our two headers in the query** | No preflight. The gateway gets the same bytes and headers from a page as from any wallet |

A call with *another* type is still refused, since that is how an app pointed at a relay by mistake learns of it.

## The page

| Question | Chosen | Rejected |
|---|---|---|
| Framework | None. The page holds the secret, so every line of it is trusted, and it has seven screens | React and a bundler: more code than the page, and nothing that it lacks |
| Answers | Plain text | Markdown. The provider writes the answer, and an image in it would show the provider the reader's address |
| How `dev` gets it | It reads `web/dist` | Building it into the binary, which would make `cargo install` need Node.js, clang and a wasm toolchain. Committing the built module |
| Its port under `dev` | Reserved, and kept in the cluster's directory | Any free port. Storage goes by origin, so each restart would have seemed to lose the wallet |
| Paying in under `dev` | The page shows the command | A button for play money. `dev --backend` sells a real model, and any page can reach loopback |
| The provider | The host's `provider.json`, or typed in | Named in a link. A stranger's link could then have a trusted page show the stranger's checkout |
| Conversations | In the tab's session storage | Beside the wallet, where they would outlast the tab on a shared machine |
| Deposit codes | An unpaid one is shown again | One for each visit, since the wallet searches for every code that it has made |
| Frames | Refused | Letting other sites pay through a frame. Browsers give a frame other storage for each site, so that needs an allowance for each, and a way to grant one |

## What the browser showed

The first run in Chromium had exact books through two tabs, a crash and cleared storage. It also showed that a reload lost the rest of a paid answer, while the gateway kept
the model running for 30 s in case the reader came back. The page now keeps the package's bookmark with the conversation, and does come back.

Screenshots at 360 pixels showed what no check of widths did: the 24 words in one long column, and the model's name cut to "sir".

Later, answers began to stop after two to eight seconds. The first guess was that another tab had collected a live spend. In fact the package had begun to end a call once its body
was collected as garbage, so that a dropped body would not hold a reserve. Chromium finalized a stream that was still being piped, and Node.js never did. Four of four slow answers were cut with that
and none without, so it is gone: an app must read or cancel each body.
