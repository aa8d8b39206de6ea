// A lock query asks whether the holder of a shared lock is alive. The holder may die at any time, and
// its renewals may be delayed, reordered and duplicated.
//
// Property: a query confirms the lock only if the holder was alive when that query began.
//
// weakened: ANY_RENEWAL Any renewal that commits after the probe confirms the lock.
// weakened: REUSE_PROBE A query waits for the answer to an earlier query's probe.

#define MAX_REVISION 7

// etcd.
byte revision;
byte lease_revision;
byte probe_revision;
byte answered_revision;

// The holder.
bool is_alive = true;
byte known_probe_revision;

active proctype Crash() {
  is_alive = false
}

active [2] proctype Renewal() {
  byte sent_revision;
  byte reply_revision;
  do
  :: d_step { is_alive -> sent_revision = known_probe_revision };
     do
     :: d_step { // A service commits a copy of the request.
          revision < MAX_REVISION ->
          revision++;
          lease_revision = revision;
          answered_revision =
            (sent_revision > answered_revision -> sent_revision : answered_revision);
          reply_revision = probe_revision
        }
     :: break
     od;
     atomic {
       known_probe_revision =
         (reply_revision > known_probe_revision -> reply_revision : known_probe_revision);
       sent_revision = 0;
       reply_revision = 0
     }
  od
}

active [2] proctype Query() {
  bool was_alive;
  byte own_revision;
  was_alive = is_alive;
  d_step {
    revision++;
#ifdef REUSE_PROBE
    probe_revision = (probe_revision == 0 -> revision : probe_revision);
#else
    probe_revision = revision;
#endif
    own_revision = probe_revision
  };
#ifdef ANY_RENEWAL
  lease_revision > own_revision;
#else
  answered_revision >= own_revision;
#endif
  assert(was_alive)
}
