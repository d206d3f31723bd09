# The npm package pays nothing for minutes after a sudden rotation

Script: `package-waits-minutes-after-rotation`, which is expected to fail. These ways were weighed, and none was built.

**Cause.** Each generation has new proving keys, and a wallet must check that they cannot leak its secret (P3). That takes [about a minute](../javascript.md) for one key in WebAssembly.

| Way | Against |
|---|---|
| Pay first, and check meanwhile | One proof under a false key gives the secret away |
| Check ahead | After `rotate --now` there is no time ahead |
| Keep the keys across generations | The gate's key is new to every wallet at its first crossing all the same |
| More workers | A phone has no more cores, and the gate's key is checked in one piece |
