// A restore of etcd (docs/internals/restore.md), for one byte of one shard. The shard's disk
// restarts, fails over, is rebuilt and returns, before and after a backup and its restore. A peer
// saves the membership with a lag of at most MAX_LAG incarnations, and sees each recall of a
// rebuilt shard. The disk's own copy is reported only if its server starts in time.
//
// Properties: no incarnation is issued twice. A read returns the last write. A shard counts as
// rebuilt only if no write needs its disk.
//
// weakened: NO_GAP            Incarnations continue right after the reported one.
// weakened: TRUST_BACKUP      The membership comes from the backup.
// weakened: TRUST_NO_FAILOVER A disk scans its peers only if the report shows a failover.
// weakened: TRUST_RECALLED    A recalled shard stays rebuilt without a report of its disk.

#define MAX_START_COUNT 5
#define MAX_LAG 2

typedef Membership {
  byte incarnation;
  bool is_acting;
  bool is_rebuilt;
  bool is_recalled
};

Membership etcd, backup, peer_copy, own_copy;
bool has_backup, is_restored;
bool needs_scan;
bool is_serving;
byte start_count, max_incarnation;
byte last_version, disk_version, delegate_version;
bool needs_disk;

inline Copy(target, source) {
  target.incarnation = source.incarnation;
  target.is_acting = source.is_acting;
  target.is_rebuilt = source.is_rebuilt;
  target.is_recalled = source.is_recalled
}

inline Register() {
  start_count++;
  etcd.incarnation++;
  assert(etcd.incarnation > max_incarnation);
  max_incarnation = etcd.incarnation;
  is_serving = true
}

#define MAY_REGISTER (start_count < MAX_START_COUNT && \
                      (is_restored || etcd.incarnation < peer_copy.incarnation + MAX_LAG))

active proctype Cluster() {
end:
  do
  :: d_step { MAY_REGISTER -> Register(); etcd.is_acting = true; etcd.is_recalled = false }
  :: d_step { etcd.is_acting && is_serving && !etcd.is_recalled ->
       etcd.is_rebuilt = true;
       needs_disk = false
     }
  :: d_step { etcd.is_acting -> etcd.is_recalled = true; Copy(peer_copy, etcd) }
  :: d_step {  // The disk starts.
       MAY_REGISTER && (!etcd.is_acting || etcd.is_recalled) -> Register();
       if
       :: (etcd.is_acting || needs_scan) && delegate_version > disk_version ->
          disk_version = delegate_version
       :: else -> skip
       fi;
       needs_scan = false;
       etcd.is_acting = false;
       etcd.is_recalled = false;
       if
       :: etcd.is_rebuilt -> etcd.is_rebuilt = false; Copy(own_copy, etcd)
       :: else -> skip
       fi
     }
  :: d_step {  // A write.
       is_serving -> last_version = etcd.incarnation;
       if
       :: etcd.is_acting -> delegate_version = last_version
       :: else -> disk_version = last_version; needs_disk = true
       fi
     }
  :: d_step {
       is_serving ->
       assert(etcd.is_acting || disk_version == last_version);
       assert(!(etcd.is_rebuilt && needs_disk))
     }
  :: d_step { Copy(peer_copy, etcd) }
  :: d_step { !has_backup -> has_backup = true; Copy(backup, etcd) }
  :: atomic {  // The restore.
       has_backup && !is_restored -> is_restored = true;
       is_serving = false;
#ifdef TRUST_BACKUP
       Copy(etcd, backup);
#else
       Copy(etcd, peer_copy);
#endif
       if
       :: own_copy.incarnation > etcd.incarnation -> Copy(etcd, own_copy)
       :: own_copy.incarnation <= etcd.incarnation -> skip
#ifdef TRUST_RECALLED
       :: skip
#else
       :: etcd.is_rebuilt = etcd.is_rebuilt && !etcd.is_recalled
#endif
       fi;
#ifndef NO_GAP
       etcd.incarnation = etcd.incarnation + MAX_LAG;
#endif
#ifndef TRUST_NO_FAILOVER
       needs_scan = true
#endif
     }
  od
}
