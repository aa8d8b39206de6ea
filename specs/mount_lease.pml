// A metadata service passes the rest of its shared cache lease (cache_lease.pml) on to a mount. The
// mount keeps the results of all replies under one revision of the lease. Requests and replies may
// be delayed for any time.
//
// Property: an answer from the mount's memory is current.
//
// weakened: PASS_EXCLUSIVE  The holder of the exclusive lease passes it on too.
// weakened: TERM_FROM_REPLY The mount counts the duration from the arrival of the reply.
// weakened: KEEP_NAMES      The mount keeps its results when the revision changes.
// weakened: CHECK_AT_END    The service passes on a lease that it has adopted after the read.

#define TERM 2
#define MAX_TIME 5
#define MAX_REVISION 2

mtype = { absent, exclusive, shared, revoked };

byte now;
mtype state = absent;
byte key_revision;
byte value;

// The service's lease.
byte held;
bool is_shared;
byte expiry;

// The mount's lease, and its results for two names.
byte mount_revision;
byte mount_expiry;
bool has_result[2];
byte results[2];

active proctype Clock() {
  do
  :: d_step { now < MAX_TIME -> now++ }
  od
}

active proctype Services() {
  byte wait_end;
  do
  :: d_step { state == absent && key_revision < MAX_REVISION -> key_revision++; state = shared }
  :: d_step { state == absent && key_revision < MAX_REVISION -> key_revision++; state = exclusive }
  :: d_step {
       state == shared || state == exclusive ->
       held = key_revision; is_shared = (state == shared); expiry = now + TERM
     }
  :: d_step { state == shared || state == exclusive -> state = revoked; wait_end = now + TERM }
  :: d_step { state == revoked && now >= wait_end -> state = absent; wait_end = 0 }
  :: d_step { value < 1 && (state == absent || state == exclusive) -> value++ }
  od
}

active [2] proctype Lookup() {
  byte name = _pid % 2;
  byte send_time;
  byte start_time;
  byte revision;
  byte result;
  byte duration;
  send_time = now;
  d_step { start_time = now; revision = held };
  result = value;
  d_step {
#ifdef CHECK_AT_END
    revision = held;
#endif
#ifdef PASS_EXCLUSIVE
    duration = (revision != 0 && revision == held && now < expiry -> expiry - start_time : 0);
#else
    duration =
        (revision != 0 && revision == held && is_shared && now < expiry -> expiry - start_time : 0);
#endif
    start_time = 0
  };
  d_step {
#ifdef TERM_FROM_REPLY
    send_time = now;
#endif
    if
    :: duration != 0 && revision >= mount_revision ->
#ifndef KEEP_NAMES
       if
       :: revision > mount_revision -> has_result[0] = false; has_result[1] = false
       :: else
       fi;
#endif
       mount_revision = revision;
       mount_expiry = (send_time + duration > mount_expiry -> send_time + duration : mount_expiry);
       has_result[name] = true; results[name] = result
    :: else
    fi;
    send_time = 0; revision = 0; result = 0; duration = 0
  }
}

active proctype Reader() {
  d_step {
    now < mount_expiry ->
    assert((!has_result[0] || results[0] == value) && (!has_result[1] || results[1] == value))
  }
}
