// The scan after a crash skips the files before a holder's stable position. One write has its
// fragment at the home and then its parity at the holder. Heartbeats are delayed without bound, and
// the home restarts once, on its current disk or on a copy from before the write.
//
// Property: the scan of a home that has lost the fragment does not skip the file.
//
// weakened: TRUST_LIVENESS      The position advances when the view shows the home as live.
// weakened: ANY_LATER_RENEWAL   It advances after a heartbeat has arrived, whenever that was sent.
// weakened: IGNORE_REPAIRS      It advances while the home has a pending repair.

#define POSITION_AFTER_WRITE 1
#define POSITION_AFTER_RESTART 2

// The home.
byte position;
bool has_fragment, has_restarted, knows_barrier;

// The heartbeat in transit.
bool is_heartbeat_sent, heartbeat_has_barrier;
byte heartbeat_position;

// The metadata service.
byte published_position;
bool has_barrier, is_barrier_passed, needs_repair, is_stale;

// The holder.
bool has_parity, is_file_stable;

#if defined(TRUST_LIVENESS)
#define CAN_ADVANCE (has_parity && !needs_repair)
#elif defined(IGNORE_REPAIRS)
#define CAN_ADVANCE is_barrier_passed
#else
#define CAN_ADVANCE (is_barrier_passed && !needs_repair)
#endif

#ifdef ANY_LATER_RENEWAL
#define PASSES_BARRIER has_barrier
#else
#define PASSES_BARRIER heartbeat_has_barrier
#endif

active proctype Client() {
  d_step { !has_restarted -> position = POSITION_AFTER_WRITE; has_fragment = true };
  d_step { !has_restarted -> has_parity = true }
}

active proctype Heartbeats() {
  do
  :: d_step {
       !is_heartbeat_sent ->
       is_heartbeat_sent = true;
       heartbeat_position = position;
       heartbeat_has_barrier = knows_barrier
     }
  :: d_step {
       is_heartbeat_sent ->
       is_heartbeat_sent = false;
       published_position = heartbeat_position;
       is_barrier_passed = PASSES_BARRIER;
       knows_barrier = has_barrier
     }
  od
}

active proctype Holder() {
  d_step { has_parity -> has_barrier = true };
  d_step { CAN_ADVANCE -> is_file_stable = true }
}

active proctype Home() {
  atomic {
    if
    :: skip
    :: position = 0; has_fragment = false
    fi;
    is_stale = position < published_position;
    needs_repair = true;
    has_restarted = true;
    is_heartbeat_sent = false; // The registration supersedes it.
    position = POSITION_AFTER_RESTART
  };
  assert(has_fragment || !has_parity || is_stale || !is_file_stable)
}
