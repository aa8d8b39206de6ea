// The last byte of a file that two mounts map, from its read through stores, updates and
// write-backs to its drop. page_update.pml has the races of a page that stays cached.
//
// The file has 1. The first mount's program stores values, and calls msync after each. Meanwhile,
// one of these happens:
// - The second mount truncates the byte away, and may extend the file again.
// - After such a truncate and extension, the second mount writes back another byte of the page. The
//   first mount still has the copy from before the truncate.
// - A write of 2 fails at any step.
//
// Properties: a write-back never raises the size, and leaves no byte past it. A store that overlaps
// no other change of its byte is in the file after msync, and the page then equals the file.
//
// weakened: SIZE_BEFORE_VERSION A write-back queries the size before it takes its version.
// weakened: NO_TRUNCATE_FENCE   It does not resolve a truncate that has a lower version.
// weakened: NO_SIZE_MARK        It neither marks nor queries the size.
// weakened: KEEP_CHANGES        A new read of the page does not cancel an update's changes.
// weakened: NO_WRITE_FENCE      A failed write returns while its data is in the log's queue.
// weakened: NO_FAILURE_WAIT     It returns before the mount has handled its notice.

mtype = { kTruncate, kOtherByte, kFailedWrite };
mtype scenario;

// The home.
byte last_version, file = 1, file_version, mark_version, truncate_version, hidden_version;
bool has_size = true, is_fenced, is_queued;
byte notice_count;

// The first mount.
bool is_cached = true, is_writing_back, is_storing;
byte page = 1, copy = 1;

// Ghosts.
bool is_changing, is_disturbed;
byte running_count = 2;

inline TakeVersion(version) { last_version++; version = last_version }

inline Commit(value, version) {
  if
  :: version > file_version && version > hidden_version -> file = value; file_version = version
  :: else
  fi
}

inline WriteBack() {
  d_step { !is_writing_back -> is_writing_back = true; value = page };
  if
  :: is_cached && value != copy && !is_storing ->
#ifdef SIZE_BEFORE_VERSION
     is_below_size = has_size;
#endif
     d_step { TakeVersion(version); follows_truncate = truncate_version != 0 };
#ifndef NO_TRUNCATE_FENCE
     is_fenced = is_fenced || follows_truncate;
#endif
#if defined(NO_SIZE_MARK)
     d_step { Commit(value, version); copy = value }
#else
#ifndef SIZE_BEFORE_VERSION
     is_below_size = has_size;
#endif
     d_step {
       if
       :: is_below_size ->
          Commit(value, version);
          mark_version = version;
          has_size = has_size || version > hidden_version
       :: else
       fi;
       copy = value
     }
#endif
  :: else
  fi;
  is_writing_back = false
}

active proctype Program() {
  byte count, value, stored_value, version;
  bool follows_truncate, is_below_size;
  scenario != 0;
  do
  :: d_step { count < 2 && (is_cached || has_size) ->
       count++;
       if
       :: !is_cached ->
          is_cached = true; page = file; copy = file;
#ifndef KEEP_CHANGES
          is_storing = false
#endif
       :: else
       fi
     };
     if
     :: stored_value = 1
     :: stored_value = 3
     fi;
     d_step { page = stored_value; is_disturbed = is_changing || !is_cached };
     WriteBack();
     !is_storing; // msync waits for the stores that an update has deferred.
     WriteBack();
     assert(is_disturbed || file == stored_value)
  :: break
  od;
  running_count--;
  running_count == 0 && notice_count == 0 && !is_storing;
  assert(is_disturbed || count == 0 || file == stored_value);
  assert(!is_cached || !has_size || is_disturbed || page == file)
}

// It compares the file with the copy, which may outlast its page.
active proctype Update() {
  byte old_value, value;
  do
  :: d_step {
       notice_count != 0 && !is_writing_back ->
       old_value = copy; value = file; copy = file; is_storing = old_value != value
     };
     d_step {
       page = (is_storing && is_cached && page == old_value -> value : page);
       is_storing = false;
       notice_count--
     }
  od
}

inline BeginChange() { d_step { is_changing = true; is_disturbed = true } }

inline Truncate() {
  BeginChange();
  do
  :: d_step { TakeVersion(truncate_version); is_fenced = false };
     atomic {
       if
       :: !is_fenced ->
          hidden_version = truncate_version;
          has_size = mark_version > hidden_version;
          file = (file_version > hidden_version -> file : 0);
          break
       :: else
       fi
     }
  od;
  atomic { !is_writing_back -> is_cached = false }; // The notice drops the page.
  is_changing = false;
  assert(!has_size && file == 0)
}

active proctype OtherClient() {
  byte version;
  if
  :: scenario = kTruncate;
     Truncate();
     has_size = true
  :: Truncate();
     has_size = true;
     scenario = kOtherByte;
     notice_count++
  :: scenario = kFailedWrite;
     BeginChange();
     atomic { TakeVersion(version); is_queued = true; run Log(version) };
#ifndef NO_WRITE_FENCE
     !is_queued;
#endif
#ifndef NO_FAILURE_WAIT
     notice_count == 0;
#endif
     is_changing = false;
     !is_queued
  fi;
  running_count--
}

proctype Log(byte version) {
  d_step { Commit(2, version); is_queued = false; notice_count++ }
}
