# A store node would not start on a volume that root owns

Kubernetes gives a pod with `fsGroup` a volume that root owns and its group may write. A store node exited there with a bare "Operation not permitted", though a ledger node ran.

**Cause.** It made its directory private, which only the owner may. It relied on that, since it made its logs and tables with the default mode.

**Fix.** Each file is private, and a directory that cannot be made so is used as it is. Its group can then see the files' names and sizes.

**Test.** `store-refuses-a-group-writable-volume`.
