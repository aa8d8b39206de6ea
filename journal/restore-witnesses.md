# Records that outlast etcd

**Problem.** A restore loses what only etcd knew: the log positions of the last minute, and a failover of the last second. In the simulator, three cases returned old bytes without an error.

| Lost with etcd | Change | Cost |
|---|---|---|
| A disk's last writes, while the server with their parity is absent | No scan skips a server, and no shard fails over, until its repair has ended or an operator drains it. | A restore without a server needs one more command. |
| The same without parity | Each position also goes to one server of another domain. A start after a restore asks all servers. | For each flush, a round trip and a replaced file on a peer, beside the transaction in etcd (counted). |
| Two domains, just after a failover | An acting owner first has three domains save its failover. If that many have lost their snapshots, the restore assumes one. | For each failover, a round trip and a replaced file on up to six servers, during the existing wait for the read leases (counted). |

`specs/restore_witnesses.pml` models the three rules.

| Rejected option | Reason |
|---|---|
| Positions on a peer with parity too | The parity is already such a record, and every commit of the main job would wait for a busy disk. |
| Only the scan waits for the absent server | Its acting owner would compute its bytes from the old parity of the rolled-back disk. |
| The restore itself waits for every server | One can report and then stop. A drain could not end the wait, and files without that server would wait too. |
| Positions on all position peers, as in a metadata outage | Up to seven flushes instead of one, and with under five peers a paused one blocks the writes of all others. |
| The acting owner waits for the heartbeats that report the snapshots | That adds up to two heartbeats to each failover. |
| Always assume a failover | Two lost disks would [damage all others](bugs/restore-damages-surviving-disks.md). |

## What no design avoids

**No record is left.** Take a run in which a write is acknowledged, and then etcd and each disk with a record of it return to their states from before it.
All stored state now equals that of a run without the write, in which the old bytes are the right answer. Further records only raise the number of faults that this takes.
It takes etcd and two domains, where parity promises one. A drain of an absent server is the operator's decision to do without its records.

Without parity and with at most one other domain, promise 5 requires a write to finish while that domain is paused. Such a write can have no record but its own disk and etcd.

**Only an absent server has a record, and nothing shows a fault.** A server acknowledges a write during a metadata outage. Its disk and that of a position peer are rolled back, and the holder
of the parity is down. The running processes have the same state as after a plain crash beside that absent server, where promise 5 forbids a wait. A restore differs, because the operator announces it.
