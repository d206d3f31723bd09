# Several backends, and when a request may be sent again

There was one backend. When it was down, `status` was healthy and each 502 cost the user a fee. A backend that closed a kept
connection after 2 s, as gunicorn does, cost a 502 that told the SDK not to retry.

## Sending again

A paid request must run at most once, and a close with no reply looks the same whether the server had read the request or not.

| Option | Why not |
|---|---|
| Send again after any close of a kept connection, as nginx does for `GET` | A server that crashes in the middle of a call would have it run twice |
| Ask the kernel how much is unacknowledged (`SIOCOUTQ`) | The surest, but it needs `unsafe` outside the one crate that has any |
| Send again after any reset | A proxy may reset a connection after it has passed the request on |
| **Send again if the write failed, or a reset followed the close** | Taken |

A server that closed first answers our late bytes with a reset, and Linux reports a reset that follows a close as `EPIPE`. So after a close
the gateway waits up to 271 ms for that error, and keeps each request for a second after writing it. One case would fool it: a server that reads a
request, shuts down its side without a reply, and then aborts. Every other close gets a 502 with `x-should-retry: true`. Kept connections
now last 1.5 s and not 3, so gunicorn's are never crossed at all.

## When the whole pool is down

Refusing before the claim looks kinder, and was my first plan. But the wallet would then hold a spend that it must cancel, for the base fee.
Claiming and settling at zero costs the user nothing and frees the lane at once.

## Health

| Default check | Why not |
|---|---|
| `GET /v1/models` | 48 gateways would poll a vendor all day, and servers that are not model APIs would see requests that nobody made |
| None, only failed calls | An idle gateway would never notice, and so neither would `status` |
| **Connect, unless a call was answered lately** | Taken. `health` names a path for those who have one |

Least-loaded choice has a known trap: a server that fails at once has no load, and draws every call. So five failures in a row put it last
until its next check. Users can cause failures, which is why that changes only the order and never takes a server out.

A dead backend is not part of `/readyz`. All gateways share it, so a balancer would drop them all, and with them refunds and renewals.

## A caller who leaves

The meter says whether the work so far is known. If not, the call's task goes on reading with nobody to send to, and holds its place in the
budget until the backend reports. Two wallet tests had relied on hanging up to end a nine-minute call, and now use a route with a fixed price.
A wallet that has left cannot be told that its charge was an estimate, since the store keeps only the amount.
