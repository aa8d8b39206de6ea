# Keeping room for the rebuild

## The problem

Clients could fill a cluster so far that a lost domain was never rebuilt. There was only a warning, and nobody is awake to
read it. The first design had rejected a reserve because it takes so much from a small cluster.

## How much

The lost domain's share is not enough. With up to 33 domains, the groups also become narrower, so 3 domains can be filled to a
half and not to two thirds. With 1/32 to spare, clients get 48% of 3 domains, 65% of 4, 90% of 16 and 95% of 64.

## Options

| Question | Options | Choice |
|---|---|---|
| Who enforces it? | The metadata service at creation; clients; each store. | Each store, from the cluster view. Files grow without the metadata service, and the store already has a limit for clients, with its `ENOSPC` path. |
| The default | Always; never; by cost. | Always on several hosts. On one host only from 16 domains, where it is under a tenth, so `--capacity` means what it did in a small local cluster. |
| During the rebuild | Keep the limit; release all of the reserve; release it with the progress. | With the progress. A fixed limit fails writes in a cluster that was below it, since the copies count too. Releasing all lets a checkpoint take the room. |
| Afterwards | Reserve for the next loss; leave it used up. | Used up, like a hot spare. Otherwise a failure would shrink the capacity below the stored data. |

Each server stores how much the rebuild has copied to it. Without that, a power loss in the middle would lower the limit again.
It also mends the check before a rebuild, which counted the finished part twice when a second acting owner took over.

## A fault that only a real cluster showed

All unit tests and simulations passed, yet `--rebuild-reserve on` reserved nothing in a local cluster. On one host, the view has
one domain, and only the placement treats each disk as one. The warning had the same fault, so it had never appeared there.

## Limits

The view had no capacities, so the fraction assumed equal disks. That was [a bug](bugs/unequal-disks-exceed-rebuild-reserve.md).

## Growth

`CAPACITY_MIB=256 bench/measure-growth OUT 4` fills a cluster to 77%, doubles it, and writes until `ENOSPC`. That came at 97%.
From 8 servers with `--rebuild-reserve on`, it came at 95% of the reported capacity, which is 86% with the reserve. Release 0.2.0 stopped at 61%.
