# Commands that act on ids, and permissions in the transaction

## Problem

The file commands hold the cluster key and acted by path. A user who swapped a directory for a symbolic
link during `rm -r` made it delete another user's file, and the same swap of a drain's temporary file gave
away a 0700 directory. Separately, only the kernel checked permissions, against the inodes of its own
lookup, so the sticky bit missed a file that another mount had created since.

## Commands

| Option | Result |
|---|---|
| Refuse all symbolic links in paths | A rename of a real directory still redirects, and site paths often have links. |
| Keep a descriptor for each local directory | `cp -r` lists the whole tree first, and would run out of descriptors. |
| **A directory object with a fixed identity** | Chosen. In the cluster it is the id. Locally each call opens the path again and compares device, inode and creation time, so a swap gives an error. |

Attributes are set through the open file or the directory object, never by name. A link that exists
before the command starts needs no race at all, so operands are resolved one component at a time, and a
user's link is followed only to that user's own file.

## Permissions

Making each mutation conditional on what the kernel checked looked simpler, but the mount does not know
which of its replies the kernel used, and the kernel repeats a call only once. So a request carries the
caller's groups and capabilities from `/proc`, and the service applies Linux's rules while it watches the
parent's record. Entry changes do not write that record, so creates in one directory still do not conflict.
A process has all capabilities in a user namespace of its own, so they count only for the owners that this
namespace maps.
