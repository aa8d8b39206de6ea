// A write omits its size mark if the home of its last byte reports a durable mark that dominates
// it. The write has bytes on both servers and its last one on server 0. Other writers add marks with
// any end, a truncate to 0 takes its versions at any time and is applied at any later time, and
// servers may lose the marks that they have not flushed.
//
// Property: once the write has returned, the size is what it would be with the write's own mark.
//
// weakened: IGNORE_VERSION  Any mark with at least the write's end covers it.
// weakened: OTHER_HOME      A mark of the other server covers it, by that server's versions.
// weakened: UNFLUSHED_MARK  A mark covers it before its flush.
// weakened: SINGLE_COPY     The rule also applies with parity, where the home's disk may be lost.

#define SERVER_COUNT 2
#define WRITE_END 2
#define MAX(left, right) ((left) > (right) -> (left) : (right))
// A mark's version is 1 if the truncate had taken its version from that server, otherwise 0.
#define SLOT(server, version) (2 * (server) + (version))
#define SURVIVES(server, version) ((version) == 1 || !is_applied[server])
#define VISIBLE_END(server, version) (SURVIVES(server, version) -> durable_end[SLOT(server, version)] : 0)
#define SIZE MAX(MAX(VISIBLE_END(0, 0), VISIBLE_END(0, 1)), MAX(VISIBLE_END(1, 0), VISIBLE_END(1, 1)))

#ifdef UNFLUSHED_MARK
#define KNOWN_END(slot) MAX(durable_end[slot], pending_end[slot])
#else
#define KNOWN_END(slot) durable_end[slot]
#endif
#ifdef IGNORE_VERSION
#define COUNTS_OLD_MARK(server) true
#else
#define COUNTS_OLD_MARK(server) (write_version[server] == 0)
#endif
#define HAS_COVER(server) (KNOWN_END(SLOT(server, 1)) >= WRITE_END || \
                           (COUNTS_OLD_MARK(server) && KNOWN_END(SLOT(server, 0)) >= WRITE_END))

bit mark_version[SERVER_COUNT];
bool is_applied[SERVER_COUNT];
byte pending_end[4], durable_end[4]; // By SLOT.
bit write_version[SERVER_COUNT];
bool has_returned;

active [SERVER_COUNT] proctype Server() {
  byte end, slot;
  do
  :: mark_version[_pid] = 1
  :: d_step { mark_version[0] && mark_version[1]; is_applied[_pid] = true }
  :: atomic { // Another writer's mark, which may have been delayed.
       select (end : 1 .. WRITE_END);
       select (slot : SLOT(_pid, 0) .. SLOT(_pid, mark_version[_pid]));
       pending_end[slot] = MAX(pending_end[slot], end);
       end = 0; slot = 0
     }
  :: atomic {
       select (slot : SLOT(_pid, 0) .. SLOT(_pid, 1));
       if
       :: durable_end[slot] = MAX(durable_end[slot], pending_end[slot])
       :: skip // A crash.
       fi;
       pending_end[slot] = 0; slot = 0
     }
  od
}

active proctype Writer() {
  bool is_covered;
  write_version[1] = mark_version[1];
  write_version[0] = mark_version[0];
#ifdef OTHER_HOME
  is_covered = HAS_COVER(1);
#else
  is_covered = HAS_COVER(0);
#endif
  if
  :: !is_covered ->
     durable_end[SLOT(0, write_version[0])] = MAX(durable_end[SLOT(0, write_version[0])], WRITE_END)
#ifdef SINGLE_COPY
  :: is_covered -> d_step { durable_end[SLOT(0, 0)] = 0; durable_end[SLOT(0, 1)] = 0 }
#endif
  :: else
  fi;
  has_returned = true
}

active proctype Monitor() {
  has_returned;
  assert(SIZE >= WRITE_END || !SURVIVES(0, write_version[0]))
}
