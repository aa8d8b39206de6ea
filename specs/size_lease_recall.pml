// Size leases that a server can recall. A mount leases the size of a file from both of its servers,
// and answers stat and reads at the end of the file from that. Any process may pause between any two
// steps. A server may restart, which loses its lease and its connection. size_lease.pml has the
// leases that cannot be recalled.
//
// Property: the mount returns no older value than one that a write, a truncate or a size query had
// returned before its call began. A value stands for the size, the truncate revision and the time.
//
// weakened: EARLY_WRITE_RETURN A write returns without waiting for the recall.
// weakened: EARLY_QUERY_REPLY  A size query shows a new value without waiting for the recall.
// weakened: GRANT_AFTER_LOOKUP The server records the lease only after it has read the value.
// weakened: KEEP_PENDING_LEASE A recall does not end a lease whose replies are still arriving.
// weakened: TERM_FROM_REPLY    The mount counts the term from the last reply, not from the request.
// weakened: NO_EPOCH_DELAY     A restarted server does not wait for one term.

#define TERM 2
#define MAX_TIME 4
#define UNKNOWN 255

byte now = 1;

byte value[2];
byte lease_expiry[2];
byte lease_value[2] = UNKNOWN; // What the first query under the lease has shown.
bool is_recalled[2];
bool is_recall_sent[2]; // In the network.
bool is_answer_sent[2];
byte start_time[2];

byte last_value;
byte min_value;

byte cached_value;
byte valid_until;
bool is_dropped;

#define MAX(a, b) (a > b -> a : b)
#define IS_UP(s) (now >= start_time[s])
#define IS_LEASED(s) (now < lease_expiry[s])
#define RECALL(s) \
  if \
  :: IS_LEASED(s) && !is_recalled[s] -> is_recalled[s] = true; is_recall_sent[s] = true \
  :: else \
  fi
#define COMPARE(s, shown, is_equal) \
  if \
  :: IS_LEASED(s) && lease_value[s] == UNKNOWN -> lease_value[s] = shown \
  :: else \
  fi; \
  is_equal = !IS_LEASED(s) || lease_value[s] == shown; \
  if \
  :: !is_equal -> RECALL(s) \
  :: else \
  fi

active proctype Clock() {
  do
  :: d_step { now < MAX_TIME -> now++ }
  od
}

// A write may fail after its mark. A truncate is the same, and returns on the reply of a size query.
active proctype Writer() {
  byte s;
  do
  :: atomic { last_value < 2 -> if :: s = 0 :: s = 1 fi };
     d_step { IS_UP(s) -> last_value++; value[s] = last_value };
     if
     :: d_step { RECALL(s) };
#ifdef EARLY_WRITE_RETURN
        d_step { min_value = last_value }
#else
        d_step { IS_UP(s) && (!IS_LEASED(s) || !is_recalled[s]) -> min_value = last_value }
#endif
     :: skip
     fi
  od
}

active proctype Query() {
  byte s;
  byte shown;
  bool is_equal;
  atomic { if :: s = 0 :: s = 1 fi; IS_UP(s) -> shown = value[s] };
  d_step { COMPARE(s, shown, is_equal) };
#ifdef EARLY_QUERY_REPLY
  d_step { min_value = MAX(min_value, shown) }
#else
  d_step {
    IS_UP(s) && (is_equal || !IS_LEASED(s) || !is_recalled[s]) -> min_value = MAX(min_value, shown)
  }
#endif
}

active proctype Restart() {
  d_step {
    lease_expiry[0] = 0;
    is_recalled[0] = false;
    is_recall_sent[0] = false;
    is_answer_sent[0] = false;
#ifndef NO_EPOCH_DELAY
    start_time[0] = now + TERM
#endif
  }
}

#define DELIVER(s) \
  :: d_step { is_recall_sent[s] -> is_recall_sent[s] = false; DROP; is_answer_sent[s] = true } \
  :: d_step { is_answer_sent[s] -> is_answer_sent[s] = false; lease_expiry[s] = 0 }
#ifdef KEEP_PENDING_LEASE
#define DROP valid_until = 0
#else
#define DROP is_dropped = true
#endif

active proctype Network() {
  do
  DELIVER(0)
  DELIVER(1)
  od
}

active proctype Holder() {
  byte send_time;
  byte s;
  byte shown;
  byte maximum;
  bool is_equal;
  send_time = now;
  do
  :: s < 2 ->
#ifdef GRANT_AFTER_LOOKUP
     d_step { IS_UP(s) -> shown = value[s] };
     d_step { IS_UP(s) -> lease_expiry[s] = now + TERM };
#else
     d_step { IS_UP(s) -> lease_expiry[s] = now + TERM };
     d_step { IS_UP(s) -> shown = value[s] };
#endif
     d_step { COMPARE(s, shown, is_equal) };
     d_step { IS_UP(s) && is_equal -> maximum = MAX(maximum, shown); shown = 0; s++ }
  :: s == 2 -> break
  od;
  atomic {
    cached_value = maximum;
#ifdef TERM_FROM_REPLY
    valid_until = now + TERM
#else
    valid_until = send_time + TERM
#endif
  };
  d_step { now < valid_until && !is_dropped -> assert(cached_value >= min_value) }
}
