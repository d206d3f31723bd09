# A tag stayed on an id, and came off a number that was none

**Symptom.** A file's id reached a fine-tuning job with its tag. A caller's own number of 16 digits was altered once in 16 million times.

**Cause.** Only some routes looked for tags, and those with `ids` tried every number.

**Fix.** Every route takes tags off, also inside a URL. A number counts only in `id_fields`, or a field that is named after the thing.

**Tests.** `a_tag_comes_off_an_id_on_any_route_and_inside_a_url` and `nor_is_one_that_stands_alone`.
