# viem polled a forgotten filter for ever

**Found by** a tester (a model), with `tests/bugs/package-transport-stalls-event-watch`, which is the test. Each poll was paid for.

**Cause.** viem gives a filter up only at an instance of its own `InvalidInputRpcError`, and the transport threw a plain `Error`.

**Fix.** A node's error goes through viem's `RpcRequestError` and `custom`. viem is an optional peer, imported at the first such error. The wallet's own errors stay as they were.
Making filters again inside the transport would have mended one of viem's uses of classes. Dropping `transport` for viem's `http` would have broken programs of 0.4.0.

The script used to import the package from the checkout, where no app's viem can be found. It now puts a copy in the app's folder, as an install does.

**Left.** A page that cannot import the name `viem`, or an app that loads viem's CommonJS build, has other classes. viem's `http` over `wallet.fetch` serves those. No bundler was tried.
