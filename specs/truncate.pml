// Truncate against a write, as in src/protocol/file_state.cc. Byte n has the home n. One write
// covers bytes 0 and 1, and two truncates set the sizes 0 and 1. Each call may time out at any
// step; its data, mark or commit then takes effect later or never. Servers apply the committed
// truncates at any time, and the home of the mark may restart.
//
// Properties, where A precedes B if A returned, with any result, before B started:
// - An acknowledged truncate hides the bytes of a write that precedes it.
// - No truncate hides the bytes of an acknowledged write that it precedes.
// - An acknowledged call that every other call precedes determines the size.
// - On each server, the versions of the truncates increase with their revisions.
//
// weakened: UNCONDITIONAL_COMMIT  The commit does not compare the file's truncate revision.
// weakened: VERSION_ON_ARRIVAL    A server takes the version when it applies the truncate.
// weakened: FORGET_MARK_VERSION   A restart resets mark_version to 0.
// weakened: KEEP_OLD_MARKS        A truncate does not drop older marks.
// weakened: RETURN_BEFORE_APPLY   The call returns once the metadata service has committed.

#define SERVER_COUNT 2
#define MARK_HOME 1
#define WRITE_END 2
// The calls 0 and 1 are truncates to that size.
#define WRITE 2
#define BIT(index) (1 << (index))
#define ALL_SERVERS (BIT(SERVER_COUNT) - 1)

typedef Call {
  byte versions[SERVER_COUNT];
  byte predecessors; // Ghost.
};
Call calls[3];
byte started_calls, returned_calls, acknowledged_calls; // Ghosts.

// The metadata service: the call that was committed at each revision, from 1.
byte revision;
byte committed_calls[3];
bool is_commit_sent[2];
byte expected_revision[2];

byte last_version[SERVER_COUNT];
byte applied_revision[SERVER_COUNT];
byte next_mark_version; // Of MARK_HOME.

byte sent_data, durable_data; // Sets of servers.
byte mark_version;
bool is_mark_sent, is_mark_durable;

#define PRECEDES(first, second) ((calls[second].predecessors & BIT(first)) != 0)
#define IS_ACKNOWLEDGED(call) ((acknowledged_calls & BIT(call)) != 0)
#define IS_LAST(call) \
  (IS_ACKNOWLEDGED(call) && (calls[call].predecessors | BIT(call)) == started_calls)
#define BOUNDARY(event, server) calls[committed_calls[event]].versions[server]
#define HIDES(event, server)                                                 \
  (applied_revision[server] >= event && committed_calls[event] <= server && \
   BOUNDARY(event, server) > calls[WRITE].versions[server])
#define IS_VISIBLE(server) \
  ((durable_data & BIT(server)) != 0 && !HIDES(1, server) && !HIDES(2, server))

inline StartCall(call) {
  calls[call].predecessors = returned_calls;
  started_calls = started_calls | BIT(call)
}

inline Return(call) { returned_calls = returned_calls | BIT(call) }

inline Acknowledge(call) {
  acknowledged_calls = acknowledged_calls | BIT(call);
  Return(call)
}

inline TakeVersion(call, server) {
  last_version[server]++;
  calls[call].versions[server] = last_version[server]
}

#define IS_COMMITTED(call) \
  ((revision >= 1 && committed_calls[1] == call) || (revision == 2 && committed_calls[2] == call))
#ifdef RETURN_BEFORE_APPLY
#define IS_APPLIED true
#else
#define IS_APPLIED (applied_revision[0] == revision && applied_revision[1] == revision)
#endif

active [2] proctype Truncate() {
  d_step { StartCall(_pid) };
  do
  :: expected_revision[_pid] = revision;
     d_step { TakeVersion(_pid, 0) };
     d_step {
       TakeVersion(_pid, MARK_HOME);
       next_mark_version = last_version[MARK_HOME];
       is_commit_sent[_pid] = true
     };
     if
     :: atomic { IS_COMMITTED(_pid) && IS_APPLIED -> Acknowledge(_pid); break }
     :: !is_commit_sent[_pid] && !IS_COMMITTED(_pid) // Conflict.
     :: atomic { Return(_pid); break } // Timeout.
     fi
  od
}

active proctype Write() {
  d_step {
    StartCall(WRITE);
    TakeVersion(WRITE, 0);
    sent_data = BIT(0)
  };
  d_step {
    TakeVersion(WRITE, MARK_HOME);
    mark_version = next_mark_version;
    sent_data = ALL_SERVERS
  };
  if
  :: d_step { durable_data == ALL_SERVERS -> is_mark_sent = true };
     if
     :: d_step { is_mark_durable -> Acknowledge(WRITE) }
     :: Return(WRITE) // Timeout.
     fi
  :: Return(WRITE) // Timeout.
  fi
}

proctype Commit(byte call) {
  do
  :: d_step {
       is_commit_sent[call] ->
       is_commit_sent[call] = false;
#ifdef UNCONDITIONAL_COMMIT
       expected_revision[call] = revision;
#endif
       if
       :: expected_revision[call] == revision ->
          revision++;
          committed_calls[revision] = call;
          assert(revision == 1 ||
                 (BOUNDARY(1, 0) < BOUNDARY(2, 0) && BOUNDARY(1, 1) < BOUNDARY(2, 1)))
       :: else
       fi
     }
  od
}

proctype Server(byte server) {
  do
  :: d_step { (sent_data & BIT(server)) -> durable_data = durable_data | BIT(server) }
  :: d_step { server == MARK_HOME && is_mark_sent -> is_mark_durable = true }
  :: d_step {
       applied_revision[server] < revision ->
       applied_revision[server]++;
#ifdef VERSION_ON_ARRIVAL
       TakeVersion(committed_calls[applied_revision[server]], server)
#endif
     }
  od
}

active proctype RestartMarkHome() {
  d_step {
    last_version[MARK_HOME]++;
#ifdef FORGET_MARK_VERSION
    next_mark_version = 0
#else
    next_mark_version = last_version[MARK_HOME]
#endif
  }
}

// A reader asks the servers that lag again, so the replies that it uses have one revision.
active proctype Reader() {
  byte size, server, call;
  do
  :: d_step {
       applied_revision[0] == applied_revision[1] ->
       size = committed_calls[applied_revision[0]];
       if
#ifndef KEEP_OLD_MARKS
       :: applied_revision[0] > 0 && BOUNDARY(applied_revision[0], MARK_HOME) > mark_version
#endif
       :: !is_mark_durable
       :: else -> size = WRITE_END
       fi;
       for (call : 0 .. WRITE) { assert(!IS_LAST(call) || size == call) }
       for (server : 0 .. SERVER_COUNT - 1) {
         for (call : 0 .. server) {
           assert(!(IS_ACKNOWLEDGED(call) && PRECEDES(WRITE, call) && IS_VISIBLE(server)))
         }
         assert(!IS_LAST(WRITE) || IS_VISIBLE(server))
       }
       size = 0;
       server = 0;
       call = 0
     }
  od
}

init {
  atomic {
    run Commit(0);
    run Commit(1);
    run Server(0);
    run Server(1)
  }
}
