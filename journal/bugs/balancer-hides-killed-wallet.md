# A balancer hid a killed wallet

Script: `balancer-hides-killed-wallet`, by a model.

**How it showed.** With nginx between relay and gateway, a wallet that was killed before its stream began paid for all of it.

**Cause.** The waybill came with the reply's head, so the relay had nothing to report. nginx turns its reset into a close, which may as well be nginx's or the relay's own.

**Fix.** The outer head says nothing of the call, so in HTTP/1.1 it now leaves as soon as a paid call begins or is awaited. The relay holds it until the body comes, and wallets see no change.

**Weighed.** Counting the close would cut streams short whenever a relay is away for 30 s. A waybill that the relay draws names no gateway, so its report would have to go to all.

**Cost.** One more packet for each paid call behind such a balancer. The relay also sees there when a call was accepted.
