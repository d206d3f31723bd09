# A stream could not be resumed without a session

A model found it while testing 0.4.0. Script: `sessionless-resume-loses-paid-tool-result`.

**How it showed.** A tool cost $1, and the `GET` for its result reached the server without `Last-Event-ID`.

**Cause.** The wallet sent that header only beside a session's, since a browser's event source would be tracked by it.

**Fix.** The ids of a call's events get a mark, and one that comes back with it is sent. [Marks](../mcp-marks.md) has the design and its cost.
