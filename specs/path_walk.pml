// A mount fetches the rest of a thread's path with one of its lookups, and answers the following
// requests from that walk. No request marks the end of a system call: the kernel may end one after
// any request, the next call may have the same arguments, and the working directory may change
// between them without a request.
//
// Directory `d` has the subdirectory `d` + 1 under every name. A path has one or two names.
//
// Properties: no answer is from before its system call, or from before a change of the directory
// through the same mount.
//
// weakened: NO_CALL_CHECK     A request is answered without a comparison of the call's arguments.
// weakened: REUSE_FIRST       The lookup that has fetched the walk is answered from it again.
// weakened: REPEATED_NAMES    A walk includes a name that its path has twice.
// weakened: RELATIVE_GETATTR  A getattr request is answered for a relative path too.
// weakened: IGNORE_OWN_CHANGE The mount's own changes do not end the use of a walk.

#define MAX_VERSION 2

byte version;     // Of the namespace.
byte own_version; // After the last change through this mount.

active proctype Change() {
  do
  :: d_step { version < MAX_VERSION -> version++ }
  :: d_step { version < MAX_VERSION -> version++; own_version = version }
  od
}

// The arguments of the current call.
bool is_absolute;
bit names[2];
byte name_count;
#define ARGUMENTS (is_absolute + 2 * names[0] + 4 * names[1] + 8 * name_count)

bool has_walk;
bool has_next_step;
byte walk_arguments;
byte walk_base;
bit walk_names[2];
byte walk_version;

#ifdef NO_CALL_CHECK
#define IS_SAME_CALL true
#else
#define IS_SAME_CALL (walk_arguments == ARGUMENTS)
#endif
#ifdef IGNORE_OWN_CHANGE
#define IS_USABLE (has_walk && IS_SAME_CALL)
#else
#define IS_USABLE (has_walk && IS_SAME_CALL && walk_version >= own_version)
#endif
#ifdef REUSE_FIRST
#define IS_REUSED (directory == walk_base && names[index] == walk_names[0])
#else
#define IS_REUSED false
#endif
#ifdef REPEATED_NAMES
#define HAS_UNIQUE_NAMES true
#else
#define HAS_UNIQUE_NAMES (names[0] != names[1])
#endif
#ifdef RELATIVE_GETATTR
#define ALLOWS_GETATTR true
#else
#define ALLOWS_GETATTR is_absolute
#endif

active proctype Thread() {
  byte start_version;
  byte directory;
  byte index;
call:
  atomic {
    if :: is_absolute = true; directory = 0 :: is_absolute = false; select(directory : 0 .. 1) fi;
    if :: names[0] = 0 :: names[0] = 1 fi;
    if :: names[1] = 0 :: names[1] = 1 fi;
    select(name_count : 1 .. 2);
    index = 0;
    start_version = version
  };
  do
  :: d_step { // The getattr request of a permission check.
       IS_USABLE && ALLOWS_GETATTR && directory == walk_base + 1 ->
       assert(walk_version >= start_version)
     }
  :: d_step { // A lookup request.
       index < name_count ->
       if
       :: IS_USABLE && IS_REUSED -> assert(walk_version >= start_version)
       :: IS_USABLE && has_next_step && directory == walk_base + 1 &&
          names[index] == walk_names[1] ->
          has_next_step = false;
          assert(walk_version >= start_version && walk_version >= own_version)
       :: else ->
          has_walk = index == 0 && name_count == 2 && HAS_UNIQUE_NAMES;
          has_next_step = true; walk_arguments = ARGUMENTS; walk_base = directory;
          walk_names[0] = names[0]; walk_names[1] = names[1]; walk_version = version
       fi;
       directory++; index++
     }
  :: goto call
  od
}
