# A lost subscription dropped the paid calls on its socket

A model found it while testing 0.4.0. Script: `drain-loses-paid-calls-beside-subscription`.

**How it showed.** Six calls ran and were charged in a drain, and none was answered.

**Cause.** The proxy returned as soon as a subscription ended, which dropped the tasks of all else on that socket.

**Fix.** However a subscription ends, the socket refuses new calls, answers those that run, has its other subscriptions finish, and then closes. [Finishing](../finishing.md) has the design.

**Cost.** The app hears of the loss later, by as long as its slowest call takes.
