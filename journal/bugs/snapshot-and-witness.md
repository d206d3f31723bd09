# With notes, a restored snapshot called its balance current

`balance` looked up only the common lanes and the purses' heads, since none of those pays for a call. A head moves once in 64 calls or more, so a disk that was put back missed up to that many.
`tests/bugs/snapshot-balance-too-high` showed it. Nothing on the disk can tell, so some lane has to be asked about, and that ticket can then pay for no call.

| Option | |
|---|---|
| Look up every lane | Seven fees or more after each `balance` |
| Spend the head beside each process's first call | A second spend in every `wallet call` |
| Look up the smallest lane | A worn lane stays the smallest, and no call ever spends it |
| Look up the next call's lane, and let calls pass it over | It then stays unspent in every history |
| The same, with a renewal at the next call, for every `balance` | The web wallet shows its balance after each call, so each call would pay two fees and be tied to the account by its time |
| The same, unless this process has paid in the last ten minutes. **Chosen** | One fee after a `balance` command or a proxy's start. A payment is the same test, and memory is not put back with a disk |

A purse now saves the size of its last call, so that the lane can be chosen. A proxy asks when it starts, because no command can reach its lanes afterwards.
The first call waits for the renewal, in a proxy for at most 2 s. At first a proxy renewed beside that call. A tester that stopped it after one call then got a wrong balance in 2 trials of 26.

A snapshot that finds out gives up the purse and shows an upper bound. Following it at once would link the calls of a copy that may still be running.

What is still missed: calls of another size that took another lane, when no `balance` came between, and a copy that pays while this process has lately paid too. `exhaustive` is false in both cases.
