# Fuzzing, bad input and installation

Done by a model that wrote none of the parsers.

## How the targets reach the code

- Random bytes never pass a checksum or land on a curve. So `disk`, `tiles` and `proofs` read their input as edits to a valid
  value, and `wallet` writes a matching header. `disk` mends checksums from outside: a CRC is linear, so the change in the sum
  follows from the change in the bytes, whatever salt or label went into it. No product code has a switch for fuzzing.
- Private parsers are compiled into the targets by path, so no crate exports more for their sake.
- "It does not panic" is a weak test of safe Rust. Most targets hold the parser against a second reader, or against itself
  with the bytes split another way. [The lab's page](../tests/README.md#fuzzing) lists each property.

## Runs

One core for each target, on a crowded machine, with overflow checks and debug assertions on.

| Target | Seconds | Executions |
|---|---|---|
| `disk` | 181 | 36,422 |
| `http` | 181 | 994,994 |
| `messages` | 181 | 3,712,763 |
| `prices` | 151 | 2,412,174 |
| `proofs` | 151 | 4,394 |
| `protocol` | 151 | 9,820,958 |
| `quote` | 181 | 22,764,841 |
| `stream` | 181 | 878,825 |
| `tiles` | 151 | 27,357 |
| `topology` | 151 | 1,282,700 |
| `wallet` | 151 | 424,515 |
| `workload` | 181 | 3,745,642 |

The fuzzers found no fault in the product. These are short runs, and `disk`, `tiles` and `proofs` are slow enough to be
barely explored. One bug was planted, a body after status 204, and `http` caught it within seconds. The other targets
have not been tried that way. Store messages are decoded but not handed to a replica,
the wallet's state is loaded but not spent from, and the ledger's file and the billing list have only seeded tests.

The one failure was a wrong guess of ours: that a charge never passes the quote. A backend's own counts may, and the gateway
caps them at the reserve. The targets now require it of estimates only.

## Files as people save them

We tried 147 variants of the topology, prices, a workload, the backend key and five PEM files: byte order marks, line ends,
stray spaces, wrong types. Then about 90 commands by hand, with damaged spends, codes, amounts and wallet files, a full and a
read-only file system, ports in use and output that cannot be written. Nothing was misread. For the workload we checked only that it was
accepted or refused. These were wrong:

| Found | Now |
|---|---|
| With an empty backend key file, a gateway started and the backend refused its calls | `provision` and `run` refuse the file by name |
| An empty `authority.pem` was blamed on `identity.pem`, and an empty public chain on a "peer" | The empty file is named |
| A first `backup` on a full disk left half a file, and the retry failed with "not a redb database" | The file gets its name once it is whole |
| A standard error that could not be written made commands panic. `demo`, `dev` and `restore` printed results the same way | One module prints, and a failed write of a result is an error |
| Errors said their cause two or three times | Each cause is printed once |
| Two workload weights of 1e308 made the lab panic. Found by reading; the fuzzer had missed it | Numbers and times have limits |

## Installation

Both installs ran `demo`. qemu-user does not emulate a program's children, so `tests/install` swaps the binary for a wrapper
once it is loaded. All nine nodes, the wallet and the key setup then ran as a Haswell and as a Nehalem.

The packaged crates had no licence file, and the simulator would have been published. They also lose the workspace's release
profile, so a panic would have ended one task and left the node running. The binary now aborts from a panic hook. Overflow checks
cannot be turned on from code. A profile in the binary's own manifest would make cargo warn at every command in the workspace,
and moving that crate to the repository's root would avoid both. That has not been done.
