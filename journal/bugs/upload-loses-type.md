# An upload silently lost its type

Found by a model in the first independent check of 0.3.0.

**How it showed.** A browser's recording, named `blob` and of type `video/webm` or `audio/x-m4a`, reached the backend as `application/octet-stream` with no extension.

**Cause.** To make all libraries' forms alike, the wallet took the type from a short table, and had no answer for one outside it.

**Fix.** The table knows the usual other spellings, and any other well-formed type is kept, in lower case and without parameters. A field that is no file lost its type too,
and now keeps any but `text/plain`.

**Test.** `an_upload_keeps_its_format` failed before the fix.

**Cost.** Two libraries that spell a rare type differently can be told apart by it.
