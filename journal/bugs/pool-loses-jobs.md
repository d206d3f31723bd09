# A pool lost paid jobs by the shapes of their ids

A model found it while testing 0.4.0. Script: `pool-loses-jobs-by-their-urls`.

**How it showed.** Jobs at `/jobs/ID/` or `/status?job=ID`, or with a slash or `=` in their ids, could not be fetched. The tester also suspected numbers, and `pool-swaps-numbered-jobs` showed that 49 of 96 fetches got another caller's job or none.

**Cause.** A URL's id was taken to be what follows its last slash. On the way back, a tag was checked against the last piece of its id, though it covers the first. Only strings got tags.

**Fix.** A URL's tag goes where the URL keeps its route. On the way back, each place before a tag at which an id could begin is tried, so the tags that users hold stay good. A small number becomes a larger one, whose last 24 bits
are a keyed hash of it and its server. A large one becomes a string.

**Options.** A parameter of the gateway's own would be refused on routes that list their `query`, and lost by a client that reads the id out of the URL. Making every number a string is simpler, but clients with types could not read the reply that they had paid for.

**Cost.** A number of 16 digits in a request is taken for a tagged id once in 16 million times for each server, on routes with `ids` only. A gateway of 0.4.0 cannot read a tagged number.

**Tests.** Both scripts, `a_url_gets_its_tag_where_it_keeps_its_route`, `an_id_of_any_shape_is_found_in_a_target` and `a_number_goes_back_to_its_server_as_the_number_that_it_was`.
