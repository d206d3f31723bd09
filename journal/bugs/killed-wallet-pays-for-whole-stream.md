# A killed wallet paid for its whole stream

Script: `killed-wallet-pays-for-whole-stream`. [Keeping answers through an outage](outage-loses-paid-answer.md) caused it, and the model that wrote that listed it as a cost.

**How it showed.** A stream ran on for all of its 49 s after its wallet was killed. In 0.4.0 it stopped after 30 s.

**Cause.** The gateway treated every lost link alike.

**Fix.** A relay's reset or report, or a direct caller's close, says that [the caller has left](../waybills.md#a-close-is-not-silence). Its stream is stopped 30 s later, and what it has paid for can still be fetched.
The script also freezes a wallet, which must get all of its answer.
