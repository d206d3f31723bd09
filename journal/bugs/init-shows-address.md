# `init` showed the provider the user's address, and warned afterwards

The manual admitted it. Scripts: `init-connects-unasked`, and `init-shows-address-to-gateway`, which is expected to fail.

**Cause.** With no deployment's id, only a gateway can be believed, and the wallet knows of nobody else to ask.

**Fix, for people.** At a terminal the command asks first, and its default is to send nothing. `--direct` is the deliberate choice, and is not asked about.

**Why a program's case stays.** `init URL` gives the wallet one address. It can connect there or fail, and programs that follow the manual of 0.4.0 rely on its connecting.
[Built-in relays](../relay-consent.md#the-first-contact) were rejected. Nor can the wallet tell a gateway's URL from a relay's before it has connected, so one with `--deployment` is taken on trust.

**Cost.** A shell script that runs `init URL` at a terminal now stops to ask.
