# A download that a kill cut in its tail was paid twice

Script: `restart-pays-twice-for-short-download`, found by a model that tested [the notes of calls](proxy-restart-pays-twice.md).

**How it showed.** The proxy was killed when an app had 128 kB of a paid download of 200 to 500 kB. The repeat at the next proxy ran the job of $1 again.

**Cause.** The note went when hyper had buffered the last piece. The kill then reset the connection, and took what hyper and the kernel held.

**Fix.** A paid reply states no length, so the app has it whole only with the last chunk, or in HTTP/1.0 the close. The proxy holds that end back until hyper has flushed and the kernel has nothing unsent, deletes the note, and then sends it.

**Set aside.** Deleting the note after the end would refuse an honest call after a kill that follows a whole answer. Waiting for the acknowledgement would add up to 40 ms to a reply, since the app's kernel may put it off.
The first draft also held back the last byte of a stated length, which only free replies have.

**Test.** `nor_is_one_whose_end_was_in_the_proxys_buffers`.

**Cost.** Three system calls for each paid reply that is no model's stream, and its end leaves in a write of its own.
The note and the end cannot go in one step, so a kill between those two system calls still pays twice.
`kill-at-a-replys-end-pays-twice` shows that with a library that kills the proxy at the deletion, and is expected to fail. The model that wrote the fix found it. The other order was not built.
Outside Linux the kernel's unsent bytes are not covered.

**It caused `drain-cuts-tail-of-paused-app`**, found by the next tester, a model. A draining proxy waited 60 s for an app that had paused near a reply's end, and then reset the connection. Before, it had closed in good order and left the rest to the kernel.
A stopping proxy now skips the wait for the kernel. Only the script shows it.

## A draining proxy forgets a reply that it has not all sent

Script: `drain-forgets-unsent-reply`, found by a model that tested repeats. It is open.

**How it shows.** An app pauses with the end of a 12 kB reply in the proxy's socket, and the proxy gets SIGTERM. A repeat at the next proxy is paid for and runs again. After a kill it is refused.

**Cause.** A stopping proxy does not wait for the kernel. It closes in good order and takes the app off the roll. An app that soon reads on gets its whole reply, but Linux gives up a socket that nobody holds after some minutes.

| Option | Against |
|---|---|
| Wait for the kernel, as a running proxy does | The drain's limit then resets a reply that would have arrived, as in `drain-cuts-tail-of-paused-app` |
| Keep the app on the roll if any byte is unsent | An app that is reading a download can be behind at that instant too. It would get its reply, and have its next identical call refused |
| Wait until the drain's limit, then give the kernel the end mark and keep the app on the roll | Not tried. It seems right, but needs a second stage in the drain |
