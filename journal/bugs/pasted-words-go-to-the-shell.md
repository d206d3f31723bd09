# Pasted words were left for the shell

`pasted-words-go-to-the-shell` was found by a tester, which was a model.

**How it showed.** An owner pasted all that `words` had printed at the prompt of `--provider acme recover`. It failed at the first line, and the shell got the secret words, to run and to keep in its history.

**Cause.** At a terminal, the text was judged after each line.

**Fix.** It is judged only once no further line has come for 0.3 s, and the last wallet in it has all its words. The second rule covers a paste whose last line waits for Enter.

**Test.** `a_paste_is_not_judged_before_its_last_wallet_is_whole`. The wait for further lines was checked only with the script, on a terminal.

**Cost.** 0.3 s after the last typed line.
