# Groups with two rows on the servers

**Problem.** Passes, digests, whole overwrites and failed writes all took one parity record as proof that a fragment is protected. With `parity2`, P and Q are stored on two holders at different
times, and each can be lost, resent or freed alone. Two members decode only from the P and the Q of the same members in the same order.

## One group, several rows

The planner's group is now the list of its rows, and `parity_count` is a parameter of the one code path. `specs/parity_rows.pml` models the replacement, with five weakened variants.

| Question | Choice | Rejected |
|---|---|---|
| How are rows matched? | By an id that differs in the last bit, and by equal members | By the members alone. The index lists members with only the group's id, so digests would have to load every group. |
| What does a digest sum? | Each row subtracts the fragment's hash. P adds a hash of the fragment and the group, and Q subtracts it. | One hash for each row. P of one group and Q of another would balance. |
| A group has lost one row | Both rows are built anew | Building only the missing one halves the reads for those groups, which are 2 in 34 of a wide file's records. It would race with the writer and with a returning disk for the same id. Not measured. |
| When has a writer's group been seen? | With both rows, or with one while a disk is absent | With one row always. That is safe in the model, but a Q in flight would arrive after its members were freed, and no job would free it. |
| Does one absent domain stop freeing? | Yes, as with one row | One row of each group is then visible, so it need not. But that row's holder may be under repair too, and the rule would need a second kind of absence. |

## Narrowing Q

A rebuild removes one member from each group that spans all domains. With coefficients by index, that shifts every later member, and Q would need all of them again.
The last member now takes the vacant index, so Q reads two members where P reads one. A merge multiplies each old Q by the coefficient of its first index, and reads no member.

For 12 servers and groups of 10, the roofline is 10 reads for the lost unit, 2 for P, 3 for Q and 2 for the removed member's new group. The simulated rebuild of one server reads 15.0 to 20.4 bytes for each lost byte, over 24 seeds, and 28.2 in one run that reads the members again.

## The lone row

With one row, a failed write either has a usable group or is unknown to the survivors. With two, it can have only P. After the loss of two members, P then describes fragments that nothing can decode, and they hide the
old bytes. No order of the two rows avoids that, since the first is alone for a while, and a listing cannot ignore lone rows, since an acknowledged write has one after the loss of a holder.

The home therefore asks every server. If the other row is nowhere, and no domain outside the members lacks records, the write was never acknowledged. It fences the writer and frees the row.
`specs/lone_row.pml` shows that a fenced writer must then send both rows under a new id.

| First attempt | What failed | Change |
|---|---|---|
| Any restart of a possible holder counts as a possible loss, as for a fragment without any row | One random run in about 4,500 gave `EIO` after two losses. A power loss that destroys two disks would always do so. | Only unrepaired losses count. A finished repair has replaced the group, or has left a placeholder. |
| Only a fragment that is listed as live is revoked | In 6 of 24 seeds of a directed test, the second member's acting owner kept it in its cache after the first had freed the row, and reads failed. | An acting owner revokes a missing fragment without that check. |

The random runs also found a fault that `parity` has too. On full disks a read returned a failed write without a mirror, a pass freed it in favor of a second failed write, and the next read revoked that one.
The home now treats the second write as read once it frees the first.

## The order of a rebuild

A repair that starts while another domain lacks records first takes the files that use both. It costs a second listing of the server's files.
It gains nothing for a file that spans all servers. Ordering the groups within a file was not built: with 64 domains and groups of 34 records, about half of a lost domain's groups
also use the second one, so it could at most halve the time without protection, for a second pass over every window.

## Rows of two groups

An acting owner first took any rows in two domains for a whole group, because a listing had no ids. A writer that dies while it splits a group can leave rows of two different groups.
The acting owner then served the fragment without a mirror, and the loss of a second member reverted bytes that had been read (I24). This was found by reading; no random seed showed it.
A listing now has the id of each row, and every case but a matching pair goes to `RowSurvey`. `BytesThatWereDecodedFromRowsOfTwoGroupsSurviveASecondFailover` failed before.
