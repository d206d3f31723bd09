# On Kubernetes, the steps for a theft gave the thief the new key

A tester, which is a model, followed the runbook with a stand-in for the kubelet (`kubernetes-hands-stolen-gateway-the-new-key`). "Copy the other gateways' bundles" there means provisioning and applying.
That gave the stolen pod a new certificate and the new refund key, and `status` was healthy.

**Cause.** `provision` renews any revoked certificate, and the manifests hold every node's Secret.

**Fix.** In a directory that has ever made manifests, `provision` leaves a revoked node's bundle alone until it is named with `--readmit`. That goes for every role, and with `--renew`. Its Secret is empty and its StatefulSet has no replica, so applying stops the pod.
`rotate` now also writes down the revocations that the ledger knows, in case another copy of the directory made them.

We considered asking for `--readmit` everywhere. Elsewhere the operator chooses the machine for each bundle, and 0.5.0's documented `revoke` and then `provision` would have stopped working in every script that has it.
Going by the flag alone would not do: a plain `provision` in between would renew the bundle, and the next manifests would carry it.

**Test.** `a_revoked_pod_is_stopped_and_gets_no_secret_until_it_is_readmitted`. No real Kubernetes was tried.

**Cost.** One more word in the last step of a theft.

Another tester then rotated in one copy of the directory and made the manifests in another, or in one that was rebuilt from `secrets/` (`other-directory-hands-stolen-pod-the-new-key`).
`secrets/` carried the new generation, and neither the revocation nor the mark of Kubernetes. It now gets the revocations before any seed is recorded, and the mark too.
