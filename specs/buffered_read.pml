// One byte of a file. A mount buffers two writes to it, in separate batches that end in any order,
// and reads it without waiting for them. Another host writes or truncates it once. Each value is the
// version of its write.
//
// Property: the read returns no older value than a write that had returned before it began.
//
// weakened: NO_CHECK     The mount does not ask the home whether others have taken a later version.
// weakened: IGNORE_ENDED It uses a batch although one with a later version has ended.
// weakened: IGNORE_ORDER It assumes that a later batch has a later version.

byte last_version, first_exclusive_version, ended_version, stored;
bool is_exclusive;
byte batches[2]; // 0 unless it is buffered.
byte batch_count;
byte returned; // A ghost: the highest version of the writes that have returned.

#define MAX(a, b) (a > b -> a : b)

inline GrantBufferedVersion(version) {
  last_version++;
  version = last_version;
  first_exclusive_version = (is_exclusive -> first_exclusive_version : version);
  is_exclusive = true
}

active [2] proctype BufferedWrite() {
  byte version, index;
  d_step { GrantBufferedVersion(version) };
  d_step {
    index = batch_count;
    batch_count++;
    batches[index] = version;
    returned = MAX(returned, version)
  };
  stored = MAX(stored, version);
  d_step { batches[index] = 0; ended_version = MAX(ended_version, version) }
}

active proctype OtherHost() {
  byte version;
  d_step { last_version++; version = last_version; is_exclusive = false };
  stored = MAX(stored, version);
  returned = MAX(returned, version)
}

active proctype Read() {
  byte expected, value, oldest, unused, count;
  bool must_drain;
  d_step {
    expected = returned;
    count = batch_count;
    value = (batches[1] != 0 -> batches[1] : batches[0]);
    oldest = (batches[0] != 0 -> batches[0] : batches[1]);
#ifndef IGNORE_ORDER
    must_drain = oldest > value;
#endif
#ifndef IGNORE_ENDED
    must_drain = must_drain || (value != 0 && oldest < ended_version)
#endif
  };
#ifndef NO_CHECK
  if
  :: value != 0 ->
     d_step { GrantBufferedVersion(unused); must_drain = must_drain || oldest < first_exclusive_version }
  :: else
  fi;
#endif
  if
  :: must_drain -> batches[0] == 0 && (count < 2 || batches[1] == 0); value = stored
  :: !must_drain && value == 0 -> value = stored
  :: else
  fi;
  assert(value >= expected)
}
