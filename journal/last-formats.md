# Three changes of format that were not made

Before this release's formats were frozen, we went through what was still waiting for one.

## Spend version 4 for every call

Gateways take it, and wallets send it only to [cross in parts](rooms.md). The plan was a field in the signed list of relays, which earlier wallets skip, that says "every gateway knows 4".

**What it would gain** is small. A spend has 256 bytes less, but a sealed request is padded to a power of two from 4 KiB, so most calls would be no shorter. A wallet would skip five products of points, about a tenth of its arithmetic by an earlier trial.
A gateway gains nothing, since it leaves those points unread in both versions. Nor does soundness: a gateway must take version 3 for as long as old wallets run, and there the schedule fixes the proved epoch.

**What it would cost** depends on the signal.

| Signal | Against it |
|---|---|
| An optional field beside `billing` | Wallets do not compare those fields, so two lists under one number pass. A provider could give some users the field and not others, and would then read that bit in the first byte of each spend. `billing` never shows in a spend |
| A field of the list that wallets do compare | A wallet of 1e89b94a stores the list without it, and after its upgrade would accuse the provider |
| Either, set by `provision` | It cannot know that a roll has ended. A wrong guess stops every upgraded wallet at each old gateway, so it needs a step of the operator's |
| Heads or notices | They have no room that earlier wallets skip |
| Try 4, and fall back | A false gateway can make chosen wallets fall back, which is the same mark |

So calls stay in version 3. The next release needs no signal and no new format: it can require gateways of this one, and send 4 always.

## No more common pages of version 1

A comment said that version 1 was written only for 0.4.0. We removed that branch, and a test of the model failed at once. On real processes, an owner who made an allowance of $1 and took it back got $0.00.

An owner reads an allowance's pages as a stranger's, and takes any version but the first for [an altered one](bugs/holder-holds-up-its-owner.md). Owners of 1e89b94a do so too, and their holders may upgrade first. So the writer must stay for allowances.
Keeping it for them alone would add a case, and save no byte: a small page is as long in both versions. The branch is back, with its true reason.

## The known losses

We read each row of rank 1 again, and asked only whether a new format could end it.

| Row | Why not |
|---|---|
| A very long reply is charged before its end | The format would be a second ticket for one nullifier, against promise 4. A provisional charge in the claim only moves the choice to whoever decides an orphan, who cannot know [whether the caller was stalling](finality.md) |
| A store node's certificate mints | MACs need new formats of every file, and [a liar who forges nothing](bugs/stolen-store-certificate.md) still doubles a lane |
| A thief keeps a stolen allowance | An inherited tag needs a new scheme, and he can still spend it all at once |
| A voided voucher after lost lists | Whatever would record the twin's spend is lost with those lists |
| A merge by 0.3.0, and refunds from before notes | They are in records that were already written |

## Fixtures

`tests/stored/parts` is a whole deployment in the formats that are new since 1e89b94a. Its first recording was made by mistake with the build that wrote no version 1, and its test found the missing dollar.
