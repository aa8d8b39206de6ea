// Write ordering on one byte of one home: three writers that retry and time out, data that is
// delayed without bound, and a server that crashes.
//
// Property: once a write is acknowledged or read, no value returns that was read, or whose call
// had returned, before that write started.
//
// weakened: NEW_VERSION_ON_RETRY  A retry uses the version of its own READY.
// weakened: VERSION_AT_COMMIT     The home assigns the version when the data arrives.
// weakened: COUNTER_FROM_LOG      After a crash, versions continue from the highest one in the log.
// weakened: ACK_BEFORE_FLUSH      The home acknowledges a record that is not flushed.

#define WRITER_COUNT 3
#define ATTEMPT_COUNT 2
#define BIT(value) (1 << (value))

// Writer n writes the value n. The initial value is 0.
typedef Write {
  byte version;         // From the first READY.
  byte sent_version;    // Of the data in the network, or 0.
  byte pending_version; // Of the record that is appended but not flushed, or 0.
  bool is_ack_sent;
  byte predecessors;    // Ghost: the values that were settled when the call started.
};
Write writes[WRITER_COUNT + 1];

byte last_version;
byte durable_version;
byte durable_value;

byte settled_values = BIT(0); // Ghost: read, or written by a call that has returned.
byte superseded_values;       // Ghost: must never be read again.

proctype Writer(byte value) {
  byte attempt_count;
  d_step { // The writers are interchangeable, so they start in a fixed order.
    value == 1 || writes[value - 1].predecessors != 0 ->
    writes[value].predecessors = settled_values
  };
  do
  :: d_step { // READY, then the data.
       attempt_count < ATTEMPT_COUNT ->
       attempt_count++;
#if defined(VERSION_AT_COMMIT)
       writes[value].version = 1; // Replaced on arrival.
#elif defined(NEW_VERSION_ON_RETRY)
       writes[value].version = 0;
       last_version++;
#else
       last_version++;
#endif
       if
       :: writes[value].version == 0 -> writes[value].version = last_version
       :: else
       fi;
       writes[value].sent_version = writes[value].version
     }
  :: atomic { // Return.
       if
       :: writes[value].is_ack_sent ->
          superseded_values = superseded_values | writes[value].predecessors
       :: true // Timeout.
       fi;
       settled_values = settled_values | BIT(value);
       writes[value].version = 0;
       attempt_count = 0;
       break
     }
  od
}

proctype Flow(byte value) {
  do
  :: d_step { // Append.
       writes[value].sent_version != 0 ->
#ifdef VERSION_AT_COMMIT
       last_version++;
       writes[value].sent_version = last_version;
#endif
#ifdef ACK_BEFORE_FLUSH
       writes[value].is_ack_sent = true;
#endif
       writes[value].pending_version = writes[value].sent_version;
       writes[value].sent_version = 0
     }
  :: d_step { // Flush and ACK.
       writes[value].pending_version != 0 ->
       if
       :: writes[value].pending_version >= durable_version ->
          durable_version = writes[value].pending_version;
          durable_value = value
       :: else
       fi;
       writes[value].pending_version = 0;
       writes[value].is_ack_sent = true
     }
  od
}

// The incarnation in a version makes `last_version` survive the crash.
active proctype Crash() {
  byte value;
  d_step {
    for (value : 1 .. WRITER_COUNT) { writes[value].pending_version = 0 }
#ifdef COUNTER_FROM_LOG
    last_version = durable_version;
#endif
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
      run Flow(value)
    }
  }
}
