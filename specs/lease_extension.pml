// A server's heartbeats publish rising positions, and reach etcd in any order. Extensions rewrite
// the same key without a read. A service may end the lease, and the server's record with it.
//
// Properties: the published position never falls (I11), no request renews a lease that has ended
// without rewriting the record, and an extension never makes a heartbeat fail.
//
// weakened: CACHED_VALUE          An extension writes the position that its service has last seen.
// weakened: NO_RECORD_COMPARISON  An extension does not compare the server's record.
// weakened: REVISION_COMPARISON   A heartbeat compares the key's revision instead of its value.

// etcd.
byte position, lease_revision, record_revision;
bool is_expired;

inline RewriteLease(value) {
  assert(value >= position && !is_expired);
  position = value;
  lease_revision++
}

#ifdef REVISION_COMPARISON
#define IS_LEASE_UNCHANGED (lease_revision == read_revision)
#else
#define IS_LEASE_UNCHANGED (position == read_position)
#endif

byte heartbeat_count;

active [2] proctype Heartbeat() {
  byte read_position, read_revision, read_record, read_count, new_position;
  byte own_position = _pid + 1;
  d_step {
    read_position = position;
    read_revision = lease_revision;
    read_record = record_revision;
    read_count = heartbeat_count
  }
  atomic {
    if
    :: record_revision == read_record && IS_LEASE_UNCHANGED ->
       record_revision = record_revision + is_expired;
       is_expired = false;
       new_position = (own_position > read_position -> own_position : read_position);
       RewriteLease(new_position);
       heartbeat_count++
    :: else -> assert(record_revision != read_record || heartbeat_count != read_count)
    fi
  }
}

active [2] proctype Extension() {
  byte cached_position, cached_record;
  d_step { !is_expired -> cached_position = position; cached_record = record_revision }
  atomic {
#ifndef NO_RECORD_COMPARISON
    record_revision == cached_record ->
#endif
#ifdef CACHED_VALUE
    RewriteLease(cached_position)
#else
    RewriteLease(position)
#endif
  }
}

active proctype Expiry() {
  byte idle_revision;
  idle_revision = lease_revision;
  d_step { lease_revision == idle_revision -> is_expired = true; record_revision++ }
}
