# A pool left a tag on a container's id, and gave a task two ids

A model found it while testing 0.4.0. Scripts: `pool-keeps-tag-on-container`, `pool-gives-task-two-ids`.

**How it showed.** A paid container got 404. A task's id had its tag in one message, and was bare in the others.

**Cause.** Both lists of places were too short.

**Fix.** A tag comes off any whole value of a request's JSON or form, except in a user's text and `metadata`. A task's id is tagged wherever the protocol has it, except where the server asks about a task that the client runs.

**Wrong guesses.** That was not enough for the script. With no session, `tasks/list` went to any server, and so could miss the task. Calls that make or list tasks with no session now go to one server.

**Tests.** The scripts, `a_request_names_ids_anywhere_but_in_its_users_text` and `only_ids_grow_however_the_bytes_are_split`.
