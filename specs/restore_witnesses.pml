// The disks that outlast etcd, for one acknowledged write to shard 0 (docs/internals/restore.md).
// Each disk is a domain. The write has parity, has none, or happens during a failover. Then etcd is
// lost, and each disk is intact, absent, rolled back to before the write, or empty.
//
// Property: shard 0 never answers with the older byte. It may wait, or fail with EIO. The exception
// is that of the page's limits: a rollback and a further loss leave no record of the write.
//
// weakened: SKIP_ABSENT_PEER    The home answers without one absent peer.
// weakened: POSITION_IN_ETCD    Without parity, no peer stores the position.
// weakened: TWO_WITNESSES       An acting owner waits for the snapshots of two domains.
// weakened: TRUST_NO_SNAPSHOT   Only a reported failover counts, however many snapshots are lost.

#define MAX_DISK_COUNT 5

mtype = { PARITY, NO_PARITY, FAILOVER, INTACT, ROLLED_BACK };

mtype mode, home;
byte disk_count, index, count, absent_count, empty_count, rolled_back_count;
bool has_record[MAX_DISK_COUNT], has_snapshot[MAX_DISK_COUNT];
bool is_record_found, is_failover_known;

#define WITNESS_COUNT (disk_count > 3 -> 3 : 2)

inline SetOnPeers(flag, peer_count) {
  count = 0;
  do
  :: count < peer_count ->
     select(index : 1 .. disk_count - 1);
     count = count + !flag;
     flag = true
  :: else -> break
  od
}

active proctype Cluster() {
  select(disk_count : 3 .. MAX_DISK_COUNT);
  if
  :: mode = PARITY; SetOnPeers(has_record[index], 1)
  :: mode = NO_PARITY;
#ifndef POSITION_IN_ETCD
     SetOnPeers(has_record[index], 1)
#endif
  :: mode = FAILOVER;
#ifdef TWO_WITNESSES
     SetOnPeers(has_snapshot[index], 2);
#else
     SetOnPeers(has_snapshot[index], WITNESS_COUNT);
#endif
     SetOnPeers(has_record[index], 2)
  fi;

  // After a failover, the intact disk of the home lacks the write too.
  if :: home = INTACT :: mode != FAILOVER -> home = ROLLED_BACK fi;
  for (index : 1 .. disk_count - 1) {
    if
    :: is_record_found = is_record_found || has_record[index];
       is_failover_known = is_failover_known || has_snapshot[index]
    :: absent_count++
    :: empty_count++
    :: mode != FAILOVER -> rolled_back_count++
    fi
  }
#ifndef TRUST_NO_SNAPSHOT
  is_failover_known = is_failover_known || empty_count >= WITNESS_COUNT;
#endif

  // The home waits for the absent peers.
#ifdef SKIP_ABSENT_PEER
  absent_count <= 1;
#else
  absent_count == 0;
#endif
  if
  :: mode == FAILOVER -> assert(is_record_found || (is_failover_known && empty_count >= 2))
  :: else -> assert(home == INTACT || is_record_found || empty_count + rolled_back_count > 0)
  fi
}
