// Size leases. A mount prefetches the size of a file from both of its servers, and answers stat from
// that while all of their leases last. Any process may pause between any two steps. A server may
// restart, which loses its lease. A size mark is never delayed, but its write and the size queries
// that would show it are.
//
// Property: a stat returns no older value than one that a write or a size query had returned before
// the stat began. A value stands for the size and the time of the last write.
//
// weakened: TERM_FROM_REPLY   The mount counts the term from the last reply, not from the request.
// weakened: ONE_LEASE_SUFFICES The mount uses the size although a server has refused the lease.
// weakened: EARLY_WRITE_RETURN A write returns without waiting for the lease.
// weakened: EARLY_QUERY_REPLY A size query shows a mark without waiting for the lease.
// weakened: NO_EPOCH_DELAY    A restarted server does not wait for one term.
// weakened: IGNORE_TRUNCATE   The mount does not compare the truncate in the file's record.

#define TERM 2
#define MAX_TIME 4

byte now = 1;

byte mark[2];
byte lease_expiry[2];
bool is_broken[2]; // The server has changed the file under the lease.
byte start_time[2]; // The server answers from then on.
byte truncate_value; // In the metadata service. The servers learn of it later.

byte last_value;
byte min_value;

byte cached_value;
byte cached_truncate;
byte valid_until;

#define MAX(a, b) (a > b -> a : b)
#define IS_UP(s) (now >= start_time[s])

active proctype Clock() {
  do
  :: d_step { now < MAX_TIME -> now++ }
  od
}

// A write may fail after its mark, and then never returns.
active proctype Writer() {
  byte s;
  byte value;
  byte wait_end;
  do
  :: atomic { last_value < 2 -> if :: s = 0 :: s = 1 fi };
     d_step {
       IS_UP(s) ->
       last_value++;
       value = last_value;
       mark[s] = value;
       is_broken[s] = now < lease_expiry[s];
#ifndef EARLY_WRITE_RETURN
       wait_end = lease_expiry[s]
#endif
     };
     if
     :: d_step { now >= wait_end -> min_value = MAX(min_value, value); wait_end = 0 }
     :: wait_end = 0
     fi
  :: d_step { last_value < 2 -> last_value++; truncate_value = last_value; min_value = last_value }
  od
}

active [2] proctype Query() {
  byte s = _pid % 2;
  d_step {
#ifdef EARLY_QUERY_REPLY
    IS_UP(s) ->
#else
    IS_UP(s) && (!is_broken[s] || now >= lease_expiry[s]) ->
#endif
    min_value = MAX(min_value, mark[s])
  }
}

active proctype Restart() {
  d_step {
    lease_expiry[0] = 0;
    is_broken[0] = false;
#ifndef NO_EPOCH_DELAY
    start_time[0] = now + TERM
#endif
  }
}

active proctype Prefetcher() {
  byte send_time;
  byte s;
  byte value;
  byte truncate;
  byte grant_count;
  d_step { send_time = now; truncate = truncate_value; value = truncate };
  do
  :: atomic {
       s < 2 && IS_UP(s) && (!is_broken[s] || now >= lease_expiry[s]) ->
       value = MAX(value, mark[s]);
       if
       :: is_broken[s] = false; lease_expiry[s] = now + TERM; grant_count++
       :: skip
       fi;
       s++
     }
  :: s == 2 -> break
  od;
  atomic {
#ifdef ONE_LEASE_SUFFICES
    grant_count > 0 ->
#else
    grant_count == 2 ->
#endif
    cached_value = value;
    cached_truncate = truncate;
#ifdef TERM_FROM_REPLY
    valid_until = now + TERM
#else
    valid_until = send_time + TERM
#endif
  }
}

active proctype Stat() {
  byte required_value;
  byte truncate;
  required_value = min_value;
  truncate = truncate_value; // The lookup.
  d_step {
#ifdef IGNORE_TRUNCATE
    now < valid_until ->
#else
    now < valid_until && truncate == cached_truncate ->
#endif
    assert(cached_value >= required_value)
  }
}
