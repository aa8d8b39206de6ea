// A mount fetches the rest of a thread's path with one of its lookups, and answers the following
// requests from that walk. No request marks the end of a system call: the kernel may end one after
// any request, and the next call may have the same arguments. Between them, the working directory,
// or a symbolic link or mount outside, may change without a request. So a call can enter the mount
// at any directory, and with any name of its path. The mount finds that entry at each request.
//
// Directory `d` has the subdirectory `d` + 1 under every name. A path has one or two names.
//
// Properties: no answer is from before its system call, or from before a change of the directory
// through the same mount.
//
// weakened: ANSWER_FIRST_LOOKUP A call's first lookup is answered if the arguments are the same.
// weakened: ANSWER_ENTRY        So is the getattr request for the directory at which it enters.
// weakened: IGNORE_OWN_CHANGE   The mount's own changes do not end the use of a walk.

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
bit names[2];
byte name_count;
#define ARGUMENTS (names[0] + 2 * names[1] + 4 * name_count)
byte entry_directory;

bool has_walk;
bool has_next_step;
byte walk_arguments;
byte walk_base;
byte walk_version;

#define IS_IN_WALK (has_walk && walk_arguments == ARGUMENTS && directory == walk_base + 1)
#ifdef IGNORE_OWN_CHANGE
#define IS_USABLE IS_IN_WALK
#else
#define IS_USABLE (IS_IN_WALK && walk_version >= own_version)
#endif
#ifdef ANSWER_FIRST_LOOKUP
#define ALLOWS_LOOKUP true
#else
#define ALLOWS_LOOKUP (directory != entry_directory)
#endif
#ifdef ANSWER_ENTRY
#define ALLOWS_GETATTR true
#else
#define ALLOWS_GETATTR (directory != entry_directory)
#endif

active proctype Thread() {
  byte start_version;
  byte directory;
  byte index;
call:
  atomic {
    if :: names[0] = 0 :: names[0] = 1 fi;
    if :: names[1] = 0 :: names[1] = 1 fi;
    select(name_count : 1 .. 2);
    select(index : 0 .. 1);
    select(directory : 0 .. 1);
    entry_directory = directory;
    start_version = version
  };
  do
  :: d_step { // The getattr request of a permission check.
       IS_USABLE && ALLOWS_GETATTR -> assert(walk_version >= start_version)
     }
  :: d_step { // A lookup request.
       index < name_count ->
       if
       :: IS_USABLE && ALLOWS_LOOKUP && has_next_step && index == 1 ->
          has_next_step = false;
          assert(walk_version >= start_version && walk_version >= own_version)
       :: else ->
          has_walk = index == 0 && name_count == 2;
          has_next_step = true; walk_arguments = ARGUMENTS; walk_base = directory;
          walk_version = version
       fi;
       directory++; index++
     }
  :: goto call
  od
}
