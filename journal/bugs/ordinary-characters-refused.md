# Ordinary requests were refused for their characters

Found by a model that tried the product as a user.

| Request | What it got | Now |
|---|---|---|
| A path under a prefix with `;`, `//`, `%25`, `%2E` or `%5C`, such as a router's `13.3,52.5;13.4,52.6` | "No route" | Served |
| A path with a space or a letter outside ASCII, typed into `wallet call` | "Not a path", or a gateway's refusal | The wallet encodes it |
| A URL with a bare `<` or `"`, sent to the proxy | 400 with no body | Refused, with the cause |
| A prompt that JavaScript cut inside an emoji | "Unexpected end of hex escape" | Served, with U+FFFD |
| JSON saved with a byte order mark | "Expected value at line 1" | Served without it |
| A key such as `first name` or `año` | Refused, naming no key | Served |
| JSON in another encoding, keys that only differ by case or `_`, an unlisted query parameter | A parser's error, "twice", or no name | Refused, with the cause and the name |

**Cause.** The guard on paths refused every spelling that could be part of a step out of the route, and the route then simply did not match. The meter read a prompt's strings as Rust's, which cannot hold half a surrogate pair.

**Fix.** The guard now looks for the step itself. It decodes four times, since each proxy may decode once, splits at both slashes, and refuses a segment that is only dots once its parameters and blanks are gone. Routes cannot overlap, so nothing else can reach another price.
JSON that fails to parse is mended and priced again, and the backend gets the mended text, so it reads what was priced. A good request never pays for that second pass.

**Tests.** `a_path_is_refused_only_if_it_could_leave_its_route_and_then_says_why` and `json_that_a_backend_would_serve_is_priced_and_sent_as_it_was_read`.
