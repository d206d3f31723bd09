# One way to start a node

## The problem

A local cluster, a test, a benchmark and a real deployment all start nodes. If each had its own way, the one that
operators use would be the least tested.

## What we chose

There is one topology file, one step that turns it into bundles, and one command that runs a bundle. `dev` only writes a
topology with loopback ports and then takes those same steps, and the lab and the tests use `dev`'s code.

- **Flags on each role** would have been quicker to write. They lost because a gateway needs about a dozen files and
  settings that must agree with every other node's, and nothing would check that they do.
- **Founding is recorded beside the operator's keys,** not on a node. A `dev` that founded whenever the ledger was empty
  would, after three lost disks, begin a second history under the same keys.

## The store key is derived, not stored

The key that hashes a nullifier to its shard began as a third secret file. Writing the check that a bundle's keys match
its deployment showed that this one had nothing to be checked against. A gateway with a wrong or damaged copy would start,
look for every nullifier under another name, find it unspent, and run the backend a second time. No replica could notice.

The options were to put a fingerprint of the key into the deployment id, or to derive the key from the refund key, whose
public half is already there. Only gateways hold either, so deriving loses no separation, and it removes a file. If the
refund key ever rotates, the first one must be kept for this.

## Ports of a local cluster

Binding port 0 is the usual answer, and it fails here: wallets remember URLs, and a killed node must return to its
address. A port from the ephemeral range can meanwhile be taken by any outgoing connection. Random ports below that range
still clash with a stopped cluster's, by our estimate in about 2% of resumes when ten other clusters start in the gap,
which a test suite would hit weekly. So blocks of ports are reserved by links in a temporary directory, and a link dies with
its cluster's directory.

## The release profile in packaged crates

Cargo leaves the workspace's profiles out of a package, so an install from a registry had no overflow checks. Money is checked
arithmetic and a hook aborts on panic in any profile, but we could not show the same of every counter and offset.

| Option | Why not |
|---|---|
| The profile in the binary's own manifest | Cargo then warns at every command that it is ignored |
| The binary as the workspace's root package | `cargo install --path crates/quietmeter` would stop working |
| `ops/package` adds the profile in a clone | Chosen. `tests/install` checks that the compiler got the flag. A bare `cargo package` still loses it |

## Running the packaging

- The systemd unit worked unchanged, under Debian 12 in qemu (`tests/systemd`): nine nodes, port 80 without root, a restart after
  SIGKILL, and a stop that let a running call finish.
- `tests/install` had last passed before store nodes turned off huge pages. qemu-user does not know that request, and every store node
  exited with "Invalid argument". It is only advice now.
- The container file is still unbuilt. There was no Docker engine, and buildah's runtime declined to start a container on that machine
  ("cgroups in hybrid mode not supported"). From reading alone, it now names its registry and a numeric user, and `.dockerignore` keeps
  `target/` and any cluster's keys out of the context.

## Deleting bundles

`provision` left the keys of a node that had gone from the topology, and the refund key of a gateway that had become a store node. It now
deletes the files that it could have written, by name. Deleting whole directories would have been shorter, and would have taken the data
of an operator who keeps `--data` inside a bundle.

## Whose file is this?

`provision` took a missing `deployment.json` to mean a new cluster. Run on exactly what the manual said to back up, it exited 0 and wrote new
keys over the saved ones. With another cluster's `secrets/` it rewrote 25 files. The common cause was that one file's presence stood for the
whole directory, and that nothing tied the certificate authority to a deployment.

| Option | Why not |
|---|---|
| Derive `deployment.json` from the keys | The verifying key's rows are divided by a part of the trapdoor that the proving key does not have. So 0.2.0's backup was never enough |
| A label inside each key file | Existing secrets would have to be rewritten, which is the thing to be ruled out. The signing keys already say whose they are, by their public halves |
| Trust `secrets/`, and rewrite the rest | That is the second fault |
| Overwrite whatever disagrees with the majority | The odd file may be another cluster's only copy of a key |
| Let all copies vote, fill in what is missing, and only name what is wrong | Chosen |

`owner.toml` holds the deployment and the authority's certificate under a checksum. A first design had only the id in it, and lost the vote on
paper: a `deployment.json` with one flipped digit in its verifying key still matches all three keys, and would have outvoted the record.

A backup taken before `found` does not know that the ledger has a history. Presuming that it has would leave a new cluster with no way to begin,
so `found` asks the gateways and store nodes, none of which can be ready without one. If they are all down too, nothing can tell.

The test removes, empties, cuts short, flips a bit in and swaps each file in turn, in today's layout and in 0.2.0's, and then does what the
error says. Only `authority.key` ever needs the backup.
