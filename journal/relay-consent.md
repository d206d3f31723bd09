# Consent to relays, and the first contact

## The problem

A wallet followed the provider's signed list of relays. The provider could add a relay of its own under any name, and within a minute each running wallet sent it a share of its
calls, with its address. The threat model said so, and advised `--relay`. A review by a model counted it among the defaults that do harm.

## Options

| Option | Outcome |
|---|---|
| Keep the list from `init` for good | A relay that is retired stays in use, and its name may pass to anyone |
| Use the relays that are both accepted and listed | A provider drops them all, and the owner must take its relay or lose the credit |
| Use a new relay after some days, or once two relays show it | The provider can wait, and honest relays show whatever it signs |
| Ask on the terminal | `serve` and the library have none |
| `relays --accept` with no URL, as for prices | The list can change between reading it and accepting it |
| **A list takes relays away, but never the last, and adds none. The owner accepts each by its URL** | Chosen |

A relay that is dropped and listed again needs new consent, and so does one that becomes the provider's own. A change of its operator's name does not: the provider writes that
name, so it proves nothing either way.

An existing wallet has no record of consent. The list that it holds stands for one until that list changes, so nothing is migrated.

## What it costs

A provider can no longer move its users to a new relay by itself. One that loses all of its relays needs two commands from each user, where it needed one.
It can still block the relays that it dislikes. The owner then chooses between a relay of its own choice, Tor, and the provider's, and the wallet makes none of those choices.

## The first contact

`init` connected to a gateway, unless it had `--relay` and `--deployment`, and even then demanded a gateway's URL. Now a listed relay's URL and the id are enough, the wallet goes on to use
the whole list, and the manual leads with that form. `gateways --ca FILE` also went to a gateway for no reason, and no longer does.

With only the provider's name there is nobody else to ask. Relays built into the program would make this project a party to every deployment. A relay that tunnels TLS to the gateway
would spare the id, but the user still needs the relay's URL, and whoever gives that can give the id too.

A relay's URL was accepted as a gateway's before, by accident, since it serves the same documents. That let it introduce a deployment, and a later `--direct` would have sent it
calls without a seal. Both are refused now if the relay is listed. A relay that lies can leave itself off its own false list, so only the id protects against that.
