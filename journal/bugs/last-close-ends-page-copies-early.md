# The last close ended the copies of pages that were being updated

**Found by** a model-run test of the clients, without any fault. Release 0.5.0 has both cases.

**Cause.** The mount frees its copies of the mapped pages with the file's last handle for reading and writing, but an update for another host's write could still need them.

| Symptom | Fix | Afterwards |
|---|---|---|
| `open`, `mmap`, `close`, a store and `munmap` undid 25 of 1,852 writes of another host to other bytes of the page, or lost the store. The update wrote the deferred page without its copy, and so whole. | The release waits for the deferred stores. | 0 of 2,689 |
| A read-only mapping missed 11 of 10,055 writes while another process opened and closed the file. The update found no pages. | It then drops them. | 0 of 6,768 |

**Cost.** A `flock` that ends with such a handle is released after those stores.

**Test.** `MappedFileTest.MunmapAfterCloseKeepsTheStoresAndAnotherMountsWrites`. The second case is too rare for a quick test, and has none.
