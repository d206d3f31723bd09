# Running on Kubernetes

A model that tried the product as a new provider had to write every manifest itself. A spike showed that conda-forge's API server and kubelet run on the
development machine, the kubelet inside QEMU, and that nine hand-made pods served a paid call. It had no volumes or cluster DNS, and it baked the proving keys into the image.

## The proving keys

A gateway needs 22 MB of them, and 13 MB more after each rotation. A Secret holds 1 MiB.

| Option | Against it |
|---|---|
| In the image, as in the spike | An image for each deployment, and a new one for each rotation |
| Fetched by hash from another gateway, as first planned | The first gateway has nobody to ask, so it needs a second way too |
| A volume that the operator fills | It needs shared storage, and a step outside `kubectl apply` |
| **ConfigMaps of 1 MB, which the gateway joins** | 23 objects, and 14 for each rotation. `kubectl apply` needs `--server-side`, since its annotation holds only 256 KiB |

The gateway checks the joined key against its signed hash, as it always did. A pod's volumes are fixed, so each names 64 optional ConfigMaps that do not exist yet. A rotation then needs no restart.

## Other choices

- Each node has its own bundle and certificate, so each has its own StatefulSet. A rolling update would then restart all of them at once, and no disruption budget stops that. So pods change only when they are deleted.
- There is no probe of liveness, since a kill helps no slow node.
- Pods spread over machines by a constraint and not by anti-affinity, so that a trial on one machine schedules.

## What ran

Kubernetes 1.34, with containerd, kube-proxy, CoreDNS and local persistent volumes, under QEMU's software emulation on an overloaded machine. The namespace warned of anything outside the `restricted` policy, and gave no warning.
The ten pods of `ops/kubernetes.toml` started, were founded and became ready. With the default 1,024 shards the emulated machine was then too slow to take a deposit.
With four shards, one gateway and one thread a node:

- A wallet paid for two calls through the relay. `status` said healthy, and the audit passed.
- One store pod was evicted, and came back with its data. A second eviction at that moment was refused.
- A changed price file was loaded 73 s after it was applied, with no restart. A ConfigMap that was made later appeared in the running gateway's bundle.

Not tried: a whole rotation, several machines, a load balancer, a billing node, and the Containerfile, since no Docker engine runs here. The image was the binary with BusyBox. CI only lays each bundle out from the manifests.

[A later trial](adoption-from-the-manual.md) ran a billing node and a whole rotation.
