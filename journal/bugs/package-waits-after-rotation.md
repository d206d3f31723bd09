# The npm package paid nothing for minutes after a sudden rotation

Script: `package-waits-minutes-after-rotation`.

**Cause.** Each generation has new proving keys, and a wallet must check that they cannot leak its secret (P3). That took 20 to 70 s for one key file in WebAssembly, and a rotation brings two.
Two tasks that wanted one key at once also each fetched and checked it.

**Fix.** [The check is lighter there, and its arithmetic quicker](../key-check-in-webassembly.md). A key is fetched by one task at a time.

| Other way | Against |
|---|---|
| Pay first, and check meanwhile | One proof under a false key gives the secret away |
| Check ahead | After `rotate --now` there is no time ahead |
| Keep the keys across generations | The gate's key is new to every wallet at its first crossing all the same |
