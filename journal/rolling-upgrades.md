# Rolling upgrades

**Problem.** Every release so far changed the wire format, and processes of different versions refused each other. Each upgrade therefore stopped the cluster and its jobs.
Formats were also raised at the first start, so there was no way back.

**What this release must contain.** The next release can add versioned fields by itself. It cannot change how this one reads a `Challenge`, nor make this one report its version.
So this release has only the parts that must already be deployed: a range in the handshake, the client's choice in its `Response`, the key `active_format_version`, and the refusal of a process that does not support it.
No record is gated yet, because there is only one version.

| Option for finding outdated processes | Outcome |
|---|---|
| Each registration stores the server's version | A second process that is refused with `EADDRINUSE` must not count, and the metadata services have no registry, so replaced hosts would block the upgrade for ever. |
| Every process polls the key and exits | It adds idle reads, and leaves an interval in which an old process reads new records. |
| The command asks each process, and commits only if the view is unchanged | Chosen. A registration changes the view and compares the key, so no old storage server can get in between. |

A metadata service compares the key only at its start. An operator who starts an old one during the command is not stopped until its next start.

**Test.** `RollingUpgradeTest` links the same objects with another range. Verified checkpoints of the old executable run through the upgrade, one rollback and the activation.
It shows the handshake and the gate, not a real difference of formats.
`FormatUpgradeTest` has one, from version 8 to 9. Given the executable of 0.5.0, it also starts with that release's cluster and mount, upgrades the processes one by one, and rolls one back.
