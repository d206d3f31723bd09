# A reply that was packed twice passed unread

Script: `rpc-batch-misanswered`, the gateway's part. Found by a tester of the clients, a model.

**How it showed.** With `Content-Encoding: gzip, gzip` or `identity, gzip`, a reply on a route with one price passed packed. The mask could not see the backend's key in it, nor a wallet its JSON-RPC ids. And a refused method got no -32601 in a reply with a byte order mark, or in JSON lines.

**Cause.** The header was read as one name, from its first line, and an unknown one was refused only where tokens or units were counted.

**Fix.** It is read as a list, and two layers are unpacked. What stays unknown is withheld, for nothing, from JSON-RPC too and from any backend that has a key. Labels that mean no packing, such as `UTF-8`, pass. The errors of refused methods are added after a mark, and as lines.

**Tests.** `no_list_of_encodings_takes_the_key_past_the_mask` and `an_unknown_method_gets_its_error_after_a_byte_order_mark_and_among_lines`, both seen to fail without the fix.

**Cost.** A backend with a key that packs in an unknown way, though asked not to, can no longer be sold at one price.
