// A rule under which a small write could carry its data in the request. The product does not use
// it: see journal/inline-writes.md. Check it with specs/check_model.sh.
//
// The request has an expiry on the home's clock, and the home assigns the version on arrival, only
// before that expiry. A client without an answer waits until the expiry has certainly passed. Only
// then may it return an error, or ask the home whether it holds the attempt, and resend if not.
//
// Property, as in specs/write_ordering.pml: once a write is acknowledged or read, no value returns
// that was read, or whose call had returned, before that write started.
//
// weakened: NO_EXPIRY             The home accepts a request at any time.
// weakened: RETURN_BEFORE_EXPIRY  A timeout returns without waiting for the expiry.
// weakened: RETRY_WITHOUT_LOOKUP  A retry does not ask whether the first attempt committed.

#define WRITER_COUNT 3
#define ATTEMPT_COUNT 2
#define BIT(value) (1 << (value))

// Writer n writes the value n. The initial value is 0.
typedef Write {
  bool is_in_network;
  bool is_expired;
  byte pending_version; // Of the record that is appended but not flushed, or 0.
  bool is_committed;
  byte predecessors;    // Ghost: the values that were settled when the call started.
};
Write writes[WRITER_COUNT + 1];

byte last_version;
byte durable_version;
byte durable_value;

byte settled_values = BIT(0); // Ghost: read, or written by a call that has returned.
byte superseded_values;       // Ghost: must never be read again.

#ifdef RETRY_WITHOUT_LOOKUP
#define MAY_RETRY(value) true
#else
#define MAY_RETRY(value) (writes[value].pending_version == 0 && !writes[value].is_committed)
#endif

#ifdef RETURN_BEFORE_EXPIRY
#define MAY_TIME_OUT(value) true
#else
#define MAY_TIME_OUT(value) writes[value].is_expired
#endif

#ifdef NO_EXPIRY
#define MAY_ACCEPT(value) true
#else
#define MAY_ACCEPT(value) !writes[value].is_expired
#endif

proctype Writer(byte value) {
  byte attempt_count = 1;
  d_step { // The writers are interchangeable, so they start in a fixed order.
    value == 1 || writes[value - 1].predecessors != 0 ->
    writes[value].predecessors = settled_values;
    writes[value].is_in_network = true
  };
  do
  :: d_step { !writes[value].is_expired -> writes[value].is_expired = true }
  :: d_step {
       writes[value].is_expired && attempt_count < ATTEMPT_COUNT && MAY_RETRY(value) ->
       attempt_count++;
       writes[value].is_expired = false;
       writes[value].is_in_network = true
     }
  :: atomic { // Return.
       if
       :: writes[value].is_committed ->
          superseded_values = superseded_values | writes[value].predecessors
       :: MAY_TIME_OUT(value)
       fi;
       settled_values = settled_values | BIT(value);
       attempt_count = 0;
       break
     }
  od
}

proctype Home(byte value) {
  do
  :: d_step { // Append.
       writes[value].is_in_network && MAY_ACCEPT(value) ->
       writes[value].is_in_network = false;
       last_version++;
       writes[value].pending_version = last_version
     }
  :: d_step { // Flush.
       writes[value].pending_version != 0 ->
       if
       :: writes[value].pending_version > durable_version ->
          durable_version = writes[value].pending_version;
          durable_value = value
       :: else
       fi;
       writes[value].pending_version = 0;
       writes[value].is_committed = true
     }
  od
}

active proctype Crash() {
  byte value;
  d_step {
    for (value : 1 .. WRITER_COUNT) { writes[value].pending_version = 0 }
    value = 0
  }
}

active proctype Reader() {
  do
  :: d_step {
       assert((superseded_values & BIT(durable_value)) == 0);
       settled_values = settled_values | BIT(durable_value);
       superseded_values = superseded_values | writes[durable_value].predecessors
     }
  od
}

init {
  byte value;
  atomic {
    for (value : 1 .. WRITER_COUNT) {
      run Writer(value);
      run Home(value)
    }
  }
}
