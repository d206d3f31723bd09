# Paying from Python

**The problem.** A notebook or a web server cannot easily be started under `wallet run`, and `wallet serve` needs a second terminal.

| Option | Result |
|---|---|
| A PyO3 module with the wallet in the app's process | In a spike it hung after `fork`, which keeps none of the wallet's threads. Servers such as gunicorn fork |
| A transport for `httpx` | It needs that module too, and each SDK's HTTP library |
| **The wheel's own binary as a proxy on loopback** | In the spike it was ready in 57 ms, and served forked workers. Every client takes a base URL and a key |

`quietmeter.connect()` starts `wallet serve --attached`, which ends when its input closes. Forked workers inherit that pipe, so it lives exactly as long as the last of them, even if the parent is killed. No signal, pid or exit hook is involved.

- It is started through a shell that ends at once. As a child it would hang a parent that calls `os.wait()` until none is left.
- It has a session of its own, or Ctrl-C in an interpreter would end it.
- Its stderr is the app's. A pipe would need a thread to read it. So when it does not start, it is run once more to get the reason for the exception.
- `connect()` adds `127.0.0.1` to `NO_PROXY`. Both SDKs would otherwise send prompts to whatever `HTTP_PROXY` names.
- One base URL serves both SDKs, since the proxy adds or drops `/v1`.

**Tests.** `tests/outside/wheel`, with the wheel installed in an environment that is not on the `PATH`. By hand, gunicorn's three workers shared one proxy with `--preload`, and had one each without. `connect()` took 130 to 220 ms on a busy machine.
