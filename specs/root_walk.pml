// The getattr request for the mount point fetches a thread's walk, which then answers the lookup of
// the path's first name. A call can end between the two, and the next one can be identical. It
// sends no getattr request while the kernel has attributes that another thread's reply has left.
//
// Property: no answer is from before its system call.
//
// weakened: IGNORE_CACHING The walk is used although the kernel may have had cached attributes.
// weakened: KEEP_WALK      A getattr request that is answered in another way leaves the walk.

byte version;
bool is_cached;
bool was_cached; // Since the walk's fetch, or at that time.

active proctype Others() {
  do
  :: d_step { version < 2 -> version++ }
  :: d_step { is_cached = true; was_cached = true }
  :: d_step { is_cached -> is_cached = false }
  od
}

active proctype Thread() {
  byte start_version;
  bool has_walk;
  byte walk_version;
  do
  :: start_version = version;
     if
     :: is_cached
     :: d_step { !is_cached -> has_walk = true; walk_version = version; was_cached = false }
     :: !is_cached ->
#ifdef KEEP_WALK
        skip
#else
        has_walk = false
#endif
     fi;
     if
     :: true // The call ends.
     :: d_step { // The lookup.
#ifdef IGNORE_CACHING
          assert(!has_walk || walk_version >= start_version);
#else
          assert(!has_walk || was_cached || walk_version >= start_version);
#endif
          has_walk = false
        }
     fi
  od
}
