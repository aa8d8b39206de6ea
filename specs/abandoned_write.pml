// A write has reached its home, and a mount has yet to apply it to a mapped page. The writer dies,
// and a program then stores the byte's old value and calls msync. The home's messages reach the
// mount in order. The home sees the closed connection before any message that follows the death.
//
// Property: msync succeeds only if the file has the stored value.
//
// weakened: NO_REPETITION The home does not repeat the notices of a closed connection.
// weakened: IGNORE_UNFENCED The repetition misses a page that has just been written back.
// weakened: IGNORE_DIRTY It misses a page that is still dirty.

mtype = { OLD, NEW, NOTICE, REPETITION, FENCE_REPLY };
chan to_mount = [3] of { mtype };

mtype file = NEW;
mtype page = OLD;
mtype copy = OLD;
bool is_notice_pending = true;
bool is_writer_dead;
bool is_dirty;
bool is_unfenced;
bool has_failure;
bool is_fenced;

init {
  to_mount ! NOTICE;
  atomic {
    is_writer_dead = true;
#ifndef NO_REPETITION
    if
    :: is_notice_pending -> to_mount ! REPETITION
    :: else
    fi
#endif
  }
}

active proctype Mount() {
end:
  do
  :: to_mount ? NOTICE ->
     atomic {
       if
       :: page == copy -> page = file
       :: else
       fi;
       copy = file
     };
     is_notice_pending = false
  :: atomic {
       to_mount ? REPETITION;
#ifndef IGNORE_UNFENCED
       has_failure = has_failure || is_unfenced;
#endif
#ifndef IGNORE_DIRTY
       has_failure = has_failure || is_dirty
#endif
     }
  :: to_mount ? FENCE_REPLY -> is_unfenced = false; is_fenced = true
  od
}

active proctype Program() {
  atomic { is_writer_dead -> page = OLD; is_dirty = true };
  atomic {
    if
    :: page != copy -> file = page; copy = page
    :: else
    fi;
    is_dirty = false;
    is_unfenced = true
  };
  to_mount ! FENCE_REPLY;
  is_fenced;
  assert(has_failure || file == OLD)
}
