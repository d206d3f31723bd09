# A query lost the id of what it asked for

`query-loses-the-id-of-what-is-asked-for` was found by a tester of 0.5.0, which was a model.

**How it showed.** `DELETE /sessions?client_id=7` ran as `DELETE /sessions`, with 200 and a charge.

**Cause.** The wallet took `app_id` and `client_id` for the caller's name on every API, and dropped them. They name what is asked for just as often, and so does `user_ip`.

**Fix.** Outside a model's API and Google's, those three are refused by name, as a long `key` is. `--allow-field` sends one, and `--drop-unknown-fields` drops it. Going by the value's length would not do: a client's id may be a UUID, and a caller's may be 7.

**Test.** Four more rows in `no_key_leaves_in_a_query_a_path_or_a_value`.

**Cost.** An app that sends a stand-in for its key as `appid` needs one of those options, unless that is also its API key.
