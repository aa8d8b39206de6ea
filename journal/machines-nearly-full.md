# 512 servers on 107 machines, nearly full

## Questions

One host has neither the cores for 512 servers and 20,000 ranks, nor a power supply to cut.

1. Does a checkpoint of 20,000 ranks that fills the cluster to 90% succeed with eight servers on each host, and so with pools?
2. Does it through a slow disk, a lost host and a power loss of all storage and metadata hosts, with every byte verified?
3. With one client held to half a core, do the others restart within 1.3 times the limit, and does every mount stay below 1.2 GiB?

The smallest cluster for them has the target's 64 storage hosts, 3 metadata hosts, and the 40 clients that saturate the disks.
