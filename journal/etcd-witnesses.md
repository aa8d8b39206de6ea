# The witnesses of a metadata change

## Problem

A change waited for up to four storage servers, but not for those that were down or silent. A service confirmed etcd one lease after any
server had renewed. With the servers stopped, `mkdir` therefore succeeded, and one etcd member on an old disk lost it without a report.

## Options

| Option | Outcome |
|---|---|
| Remove both timeouts, and count expired servers as silent | The loss of one host with four disks, or four dead disks among 500, stops all names after the next election. Servers that an old etcd does not list can be the only witnesses. |
| Count failure domains instead of servers | Solves only the first of these. |
| **A stored set of at most seven witnesses, with majorities** | Chosen. A dead witness is replaced, by a change that a majority of the old set saves first. So every old etcd names a set of which a majority knows better. |

`specs/witness_set.pml` checks this, with five weakened variants. The set keeps three domains even if they are down: otherwise a cluster that
was stopped server by server would need both of its last two hosts to start.

## Cost

Counted, not measured. A change waits for at most four flushes, as before, but always on the same seven servers. Each transaction reads one more key,
and a change of the set takes two transactions. Changes wait while half of the witnesses are down.

## Tests that failed with it

| Test | Cause | Change |
|---|---|---|
| `TheCurrentMemberIsKeptBesideARestartedOldOne` | A service that had found the rollback, but not published it, wrote its finding into the current etcd when that returned. | The write and the announcement compare the revisions that showed the rollback (`RollbackTest.AFindingIsNotPublishedInTheCurrentEtcd`). |
| `AFailedCallNamesTheServer` | The service held the call for 10 s, so the client saw only `no reply`. | It names the silent witnesses after 1 s, and the client repeats the call. |
| `ACancelledDrainRemovesItsCopies*` | It removed a name with one of two servers stopped. | Three servers. |
| `RaisedFloorTest` | Its set-up had absent servers confirm an old etcd, which the witnesses prevent. | The backup names no witnesses, like one of 0.4.0. |
| `LossThatARunningProcessFindsCanBeAccepted` | It replaced the drive under an open store, which then wrote its index to it. | It replaces the drive while the store is closed. |
| `RevisionsRiseAboveThoseThatNoServerHasWitnessed` | Its servers never learned the first generation, so the random part of the second decided the order. | They send a heartbeat in between. |

## What no design avoids

- With two domains, either a change needs both, or the confirmation does. The first keeps the reads that I18 promises, so changes and locks wait after the loss of one.
  The survivor cannot take the set over: a crashed domain has saved no proposal, so beside an old etcd it would later confirm a history without the survivor's changes.
  A domain that stops cleanly could save one, but a cluster that was stopped host by host could then not even read until its last host had returned.
- For the same reason a read cannot wait for a majority. It can show a change that was in progress when the majority was lost, and was never acknowledged.
- If etcd loses a change, and every server that has saved it is rolled back too or absent, with the absent ones a minority, the running processes have exactly the state of an ordinary outage.

An etcd without a set, as just after an upgrade or an accepted restore, is confirmed by all servers that have a lease.
The simulator's servers save no position, so it covers the confirmation but not the flushes.
