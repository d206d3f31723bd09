# Any user of the machine could spend through `wallet run`

Found by a model in the first independent check of 0.3.0. `run-swallows-interrupt` was found by a model that used the wallet as a new user would,
and the loss of `NO_PROXY` by one that read the code.

**How it showed.** A process of another user, with no key and no access to the wallet's directory, had a call paid for.

**Cause.** `run` listened on loopback with no token, and gave its command a fixed dummy key.

**Fix.** `run` makes a random token and gives it to the command as its API key. That alone would break clients that send no key, such as ethers and viem with
`QUIETMETER_URL`, and apps with a dummy key of their own. So a request without the token is also served if Linux lists the other end of its connection as the same user's,
who can read the secret anyway. There are two traps. Linux lists a closed socket as root's, so it must still have an inode. And a token switches off the check of
`Host`, so that is made again here, or a web page in the owner's browser would pass.

**Set aside.** A token in the URL's path would show in `ps` once it is an argument, and in SDKs' errors, which agents paste into prompts.

**Two more in `run`.** It guessed from its own stdin whether a SIGINT was a Ctrl-C that the command had had too, and so dropped every `kill -INT` in a terminal. It now
asks the kernel who sent it. A signal that a process sent to the whole group then arrived twice, which was [mended next](run-doubles-group-interrupt.md).
It also set both spellings of `NO_PROXY` from the first that it found. Each now keeps its own hosts.

**Tests.** The three in `crates/quietmeter/tests/wallet/run.rs` failed before the fix. The part with another user needs root. `tests/bugs/run-swallows-interrupt` also
checks that a typed Ctrl-C arrives just once.

**Cost.** One reading of the kernel's table of sockets for each connection that lacks the key, [later one look-up](long-pause-loses-answers-end.md). Outside Linux every client must send the key.
