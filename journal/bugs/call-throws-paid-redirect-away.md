# `wallet call` threw a paid redirect away

`call-throws-paid-redirect-away` was found by a tester of 0.5.0, which was a model.

**How it showed.** A job of $1 answered 303 with the `location` of its result. `wallet call` paid, printed nothing, and failed with "the answer, printed above". The address was gone.

**Cause.** Headers were shown only with `-i`, which one must give before knowing the answer.

**Fix.** The status and headers go to stderr whenever they may be the answer: for a redirect, a 201 or 202, any reply with a `location`, and any with an empty body.
A redirect still fails the command, since a script would take the empty output for the result, but the error says to call the address and not to repeat.
Following it would be a second payment that nobody typed.

**Test.** The script, which now also has a 202 and an empty 200 with another header.

**Cost.** A few more lines on stderr.
