// Threads of two mounts open one name with O_CREAT and O_EXCL. A mount looks the name up before the
// kernel takes the directory's lock, answers the create request with a reserved file id, and commits
// after the lock is released. The floor of the file ids may rise at any time, and a placement change
// may rewrite the view.
//
// Properties: an open succeeds only for the file that has the name, and no file is created below the
// floor. The kernel keeps the name of a file that is being opened. ESTALE never reaches a program.
//
// weakened: NO_COMMIT_WAIT The getattr request after the create does not wait for the commit.
// weakened: NO_LOOKUP_WAIT A lookup does not wait for its mount's commit of the same name.
// weakened: NO_VIEW_CHECK A commit accepts an id from before the last membership change.
// weakened: PLACEMENT_HIDES_FLOOR A placement change does not compare the revision that it has read.
// weakened: DEFER_RETRY The kernel's second attempt defers its commit too.

#define THREAD_COUNT 3
#define MOUNT (_pid / 2)

// etcd.
byte named_id;
byte next_id = 1;
byte floor_id;
byte view_revision;
byte member_change_revision;  // Of the last change of the view that is no placement change.

// Each mount and its kernel.
bool is_locked[2];
byte pending_id[2];
byte dentry_id[2];

mtype = { kNone, kPending, kCreated, kExists, kOutdated };
mtype outcome[THREAD_COUNT];
byte reserved_id[THREAD_COUNT];
byte reserved_revision[THREAD_COUNT];
byte success_count;

inline Reserve() {
  reserved_id[_pid] = next_id;
  next_id++;
  reserved_revision[_pid] = view_revision
}

inline Commit(thread) {
  if
  :: named_id != 0 -> outcome[thread] = kExists
#ifndef NO_VIEW_CHECK
  :: named_id == 0 && reserved_revision[thread] < member_change_revision -> outcome[thread] = kOutdated
#endif
  :: else ->
     assert(reserved_id[thread] >= floor_id);
     named_id = reserved_id[thread];
     outcome[thread] = kCreated
  fi
}

active [THREAD_COUNT] proctype Open() {
  bool is_retry;
  bool is_prepared;
  bool is_deferred;
  byte found_id;
attempt:
  // The lookup of the directory, without its lock.
#ifdef DEFER_RETRY
  is_deferred = true;
#else
  is_deferred = !is_retry;
#endif
  d_step { found_id = named_id; Reserve(); is_prepared = is_deferred };
  d_step { !is_locked[MOUNT] -> is_locked[MOUNT] = true };

  // The lookup of the name. One that a thread of this mount has been told is absent is read again.
#ifndef NO_LOOKUP_WAIT
  pending_id[MOUNT] == 0;
#endif
  if
  :: !is_prepared || dentry_id[MOUNT] != 0 -> found_id = named_id
  :: else
  fi;
  d_step {
    // Any other answer makes the kernel drop the name that it has.
    assert(found_id == dentry_id[MOUNT] || dentry_id[MOUNT] == 0 ||
           (dentry_id[MOUNT] != pending_id[MOUNT] && dentry_id[MOUNT] != named_id));
    dentry_id[MOUNT] = found_id
  };
  if
  :: found_id != 0 -> is_locked[MOUNT] = false; goto done
  :: else
  fi;

  // The create request.
  if
  :: is_deferred -> d_step { outcome[_pid] = kPending; pending_id[MOUNT] = reserved_id[_pid] }
  :: else -> d_step { Reserve(); Commit(_pid) }
  fi;
  d_step {
    dentry_id[MOUNT] = (is_deferred || outcome[_pid] == kCreated -> reserved_id[_pid] : 0);
    is_locked[MOUNT] = false
  };

  // The getattr request of the kernel's permission check.
#ifndef NO_COMMIT_WAIT
  outcome[_pid] != kPending;
#endif
  if
  :: outcome[_pid] == kOutdated -> assert(!is_retry); is_retry = true; goto attempt
  :: outcome[_pid] == kExists -> assert(named_id != 0)
  :: else -> d_step { success_count++; assert(success_count == 1 && named_id == reserved_id[_pid]) }
  fi;
done:
  skip
}

active [THREAD_COUNT] proctype Committer() {
  byte thread = _pid - THREAD_COUNT;
  do
  :: d_step { outcome[thread] == kPending -> Commit(thread); pending_id[thread / 2] = 0 }
  od
}

active proctype RaiseFloor() {
  do
  :: d_step { view_revision < 2 -> floor_id = next_id; view_revision++; member_change_revision = view_revision }
  od
}

active proctype ChangePlacement() {
#ifdef PLACEMENT_HIDES_FLOOR
  byte read_revision;
  read_revision = member_change_revision;
  d_step { view_revision++; member_change_revision = read_revision }
#else
  do
  :: d_step { view_revision < 2 -> view_revision++ }
  od
#endif
}
