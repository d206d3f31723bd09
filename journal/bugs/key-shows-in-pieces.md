# A caller could read the backend's key

Scripts: `key-shows-in-pieces`, `key-escapes-mask` and `key-shows-in-html`. The first was found by the first independent check of 0.3.0, and the others by later testers. All were models.

**How it showed.** On a route that repeats a caller's text, the end of a piece was held back only if it spelled the start of the key, which gave the key away a letter at a time.
And an error that quoted a base64 key passed unmasked when a JSON writer had escaped its `/`, `+` or `=`.

**Cause.** What was held back depended on the secret, and only the key's exact bytes were searched for.

**Fix.** The last word of a piece is held back whatever it spells, up to a length that is rounded so as not to show the key's. A word is a run of a bearer token's characters and of those that begin an
escape, or of any visible ones if the key has others. So lines and JSON documents still pass at once. The search starts from the key's first letters and digits, and takes each mark of punctuation
as it is or as JSON, a URL or HTML's numbers write it.

**The first version listed spellings,** and so missed `&amp;`, `&#039;` and `%252F`: an HTML error page gave away a key with an `&`. The search now undoes escapes in place of listing them, up to three layers of any kind,
and lets an entity's name stand for any mark. It follows every reading, since a key may itself hold `%25`. The test's new spellings were seen to fail before.

**The second missed braces and spaces.** A model that read it noticed that `\u{2f}`, as Rust and Swift write a mark, went through. So did a key whose `+` a reader of forms had turned into a space.
Both are now undone, with `\x{2f}`, `\U0000002f`, `\057` and `%u002f`. A brace belongs to a word only inside such an escape, so the end of a JSON document still passes at once.
One more word is held back for each `+` in the key, which shows a caller how many it has and nothing else. The new spellings were seen to fail before.
Taking any few bytes for a mark would cover every spelling, but would blot out the words "my secret key" for a key of `my-secret-key`. A key that a backend encodes whole, as in base64, is still not found.

**Considered and dropped.** Releasing the word after a pause would let out the start of a key that a slow backend splits. Comparing only the key's first letters would give those away.

**Tests.** `what_is_held_back_says_nothing_of_the_key` and `so_is_a_key_whose_punctuation_is_escaped`. Two tests in `selling.rs` waited for a piece that ended in the middle of a word. Their piece now ends in a line feed.

**Cost.** With a key of 12 bytes or more, a reply that is passed on in pieces has each piece's last word wait for the next. A model's event stream is not affected.
