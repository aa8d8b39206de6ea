# Fences for mapped stores

**Problem.** A store of a byte's old value gets no new version, so [an earlier failed write or truncate could replace it](bugs/late-write-replaces-mapped-stores.md) after `msync`.
Writing all pages whole had been tried and undone for its cost.

**Decision.** `FenceChangesRequest` goes to the homes before each read of writable pages and after each write-back (`specs/page_fence.pml`).

| Where the failed change is | Action |
|---|---|
| In the network, with a credit | The home waits until the credit is used, or revokes it after 100 ms without data. Revoking at once would let page faults starve a live writer. |
| In the log's queue | The home waits for the commit. |
| On its way to the metadata service | The home reports a truncate version that it has not applied, and the mount fences the service, as an append does. |
| On an absent disk, or at a delegate | The mount rewrites the pages with their own bytes, ordered like an append. A home that has restarted does not know its earlier handoffs, so that counts too, for `version_lifetime`. |
| On a disk that returns before the rewrite | The pages differ from their hashes without a notice, and `msync` gives `EIO`. |

The fence and the rewrite follow the reply to the write-back, and `msync` waits for them. So no page is locked while the mount waits for the append lock, and one rewrite covers up to 4 MiB of nearby pages.

**Limit.** A write that fails after the page was read can take effect between a store of a byte's old value and its `msync`. The kernel reports only that the page is dirty, so the mount cannot tell that
from a live write to a byte that the program has not touched, which must win. NFS writes the whole page, and loses the live write instead.

**Cost (counted).** One round trip before each read of pages of a file that is open for reading and writing, and one for each batch of write-backs. An unresolved truncate costs one etcd commit for each
home of an open file, and so does a restart within `version_lifetime`. A rewrite adds two reads, an append's round trips and a second write. It waits while any mount buffers writes to the file.
Like any replacement, it can fail a buffered write that spans its server's restart.
