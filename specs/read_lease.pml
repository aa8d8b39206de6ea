// Client read-ahead. A reader fetches one byte of a home ahead of its read, and asks the home for a
// read lease. Any process may pause between any two steps while time passes. The home may restart or
// fail over, which loses its table of changes and leases.
//
// Property: a read returns no older value than one that was acknowledged before the read began, or
// that any reader may have seen in a write by then. A truncate need not be seen before it returns.
//
// weakened: TERM_FROM_REPLY    The reader counts the term from the reply, not from the request.
// weakened: IGNORE_CHANGE_TIME The reader uses data that it fetched before the home's last change.
// weakened: GRANT_WHILE_PENDING The home grants a lease while an append has not committed.
// weakened: APPEND_UNDER_LEASE The home delays only the acknowledgement of a write.
// weakened: EARLY_TRUNCATE_ACK A truncate returns without waiting for the lease.
// weakened: NO_EPOCH_DELAY     A new epoch does not wait for one term.
// weakened: FORGET_CHANGES     A new epoch does not count every file as changed.

#define TERM 2
#define MAX_TIME 4

byte now = 1;

// The home.
byte value;
byte change_time;
byte lease_expiry;
bool is_append_pending;

// The oldest value that a read which begins now may return.
byte min_value;

// The reader.
bool has_data;
byte data;
byte fetch_time;
byte known_change_time;
byte valid_until; // A read that begins before this time may use the data.

active proctype Clock() {
  do
  :: d_step { now < MAX_TIME -> now++ }
  od
}

active proctype Writer() {
  byte count;
  do
  :: atomic {
#ifdef APPEND_UNDER_LEASE
       count < 2 ->
#else
       count < 2 && now >= lease_expiry ->
#endif
       is_append_pending = true
     };
     d_step { // The commit makes the write visible to direct reads.
       count++;
       if
       :: is_append_pending -> value++; min_value = value; change_time = now
       :: else
       fi;
       is_append_pending = false
     }
  :: d_step { count < 2 -> count++; value++; change_time = now }; // A truncate's event is applied.
     d_step {
#ifndef EARLY_TRUNCATE_ACK
       now >= lease_expiry ->
#endif
       min_value = value
     }
  od
}

active proctype NewEpoch() {
  d_step {
    is_append_pending = false;
#ifdef NO_EPOCH_DELAY
    lease_expiry = 0;
#else
    lease_expiry = now + TERM;
#endif
#ifdef FORGET_CHANGES
    change_time = 0
#else
    change_time = now
#endif
  }
}

active proctype Fetcher() {
  byte start_time;
  byte snapshot;
  start_time = now;
  snapshot = value;
  d_step { has_data = true; data = snapshot; fetch_time = start_time }
}

active proctype LeaseRenewer() {
  byte send_time;
  byte idle_time;
  byte term;
  do
  :: send_time = now;
     d_step {
#ifdef GRANT_WHILE_PENDING
       idle_time = now - change_time;
#else
       idle_time = (is_append_pending -> 0 : now - change_time);
#endif
       term = (idle_time > 0 -> TERM : 0);
       lease_expiry = (term != 0 && now + term > lease_expiry -> now + term : lease_expiry)
     };
     d_step {
       known_change_time = now - idle_time;
#ifdef TERM_FROM_REPLY
       valid_until = now + term;
#else
       valid_until = send_time + term;
#endif
       send_time = 0;
       idle_time = 0;
       term = 0
     }
  od
}

active proctype Reader() {
  byte start_time;
  byte required_value;
  d_step { start_time = now; required_value = min_value };
  d_step {
#ifdef IGNORE_CHANGE_TIME
    has_data && start_time < valid_until ->
#else
    has_data && start_time < valid_until && known_change_time < fetch_time ->
#endif
    assert(data >= required_value)
  }
}
