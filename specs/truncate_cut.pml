// A truncate takes its versions from three servers, one at a time in any order, while one writer
// makes calls in sequence. A server may restart, which forgets when the file was last written.
// The write hold is left out: it only removes interleavings.
//
// Property: the versions that the truncate commits never order a write after the truncate and a
// later write before it.
//
// weakened: SINGLE_ROUND        The truncate commits the versions of its first round.
// weakened: OVERLAPPING_ROUNDS  The second round starts before the first has ended.
// weakened: FORGET_WRITES       A restarted server reports that the file was never written.

#define SERVER_COUNT 3
#define WRITE_COUNT 3
#define ALL_SERVERS ((1 << SERVER_COUNT) - 1)
#define HAS(set, server) ((set) & (1 << (server)))

byte last_version[SERVER_COUNT];
byte last_write_version[SERVER_COUNT];
byte truncate_version[SERVER_COUNT];
bool is_committed;
byte write_count;
byte write_home[WRITE_COUNT];
byte write_version[WRITE_COUNT];

#define SURVIVES(write) (write_version[write] > truncate_version[write_home[write]])
#define IS_ORDERED(write) (write >= write_count || !SURVIVES(write - 1) || SURVIVES(write))

active [SERVER_COUNT] proctype Server() {
  bool has_restarted;
  do
  :: d_step {
       write_count < WRITE_COUNT;
       last_version[_pid]++;
       last_write_version[_pid] = last_version[_pid];
       write_home[write_count] = _pid;
       write_version[write_count] = last_version[_pid];
       write_count++
     }
  :: d_step {
       !has_restarted;
       has_restarted = true;
       last_version[_pid]++;
#ifdef FORGET_WRITES
       last_write_version[_pid] = 0
#else
       last_write_version[_pid] = last_version[_pid]
#endif
     }
  od
}

// One attempt. A failed one commits nothing, and the next shares no state with it.
active proctype Truncate() {
  byte server, granted, validated;
  do
  :: atomic {
       select (server : 0 .. SERVER_COUNT - 1);
       if
       :: !HAS(granted, server) ->
          last_version[server]++;
          truncate_version[server] = last_version[server];
          granted = granted | (1 << server)
#ifdef OVERLAPPING_ROUNDS
       :: HAS(granted, server) && last_write_version[server] <= truncate_version[server] ->
#else
       :: granted == ALL_SERVERS && last_write_version[server] <= truncate_version[server] ->
#endif
          validated = validated | (1 << server)
       :: else
       fi;
       server = 0
     }
#ifdef SINGLE_ROUND
  :: granted == ALL_SERVERS -> break
#else
  :: validated == ALL_SERVERS -> break
#endif
  od;
  is_committed = true
}

active proctype Monitor() {
  is_committed;
  assert(IS_ORDERED(1) && IS_ORDERED(2))
}
