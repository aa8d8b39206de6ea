// The kernel walks to the directory of a rename twice, and then looks up the source in the result of
// the first walk. The mount answers the second walk from the fetch for the first. A call can end
// after either walk, and the next one can be identical, so the mount may take that call's first
// walk for the second. It notices that from the next request, and makes the kernel repeat the call.
//
// Properties: the source is looked up in a directory that had the name during the call. ESTALE
// never reaches a program.
//
// weakened: NO_CONFIRMATION The mount does not check that the source's lookup follows a repetition.
// weakened: REPEAT_IN_RETRY The kernel's second attempt gets repeated results too.

byte version; // Of the directory's name.

active proctype Replace() {
  do
  :: d_step { version < 2 -> version++ }
  od
}

mtype = { absent, fetched, repeated };

mtype walk = absent;
byte walk_version;
bool is_source_unconfirmed;
bool is_retry;

#ifdef REPEAT_IN_RETRY
#define MAY_REPEAT true
#else
#define MAY_REPEAT (!is_retry)
#endif

inline pass_directories(result) {
  atomic {
    if
    :: walk == fetched && MAY_REPEAT -> walk = repeated; result = walk_version
    :: walk == fetched && MAY_REPEAT -> // The repetition ends early.
       walk = absent; is_source_unconfirmed = true; result = walk_version
    :: true ->
       is_source_unconfirmed = is_source_unconfirmed || walk == repeated;
       walk_version = version; result = version;
       if :: walk = fetched :: walk = absent fi
    fi
  }
}

active proctype Thread() {
  byte start_version;
  byte source_version;
  byte target_version;
call:
  atomic { start_version = version; is_retry = false };
attempt:
  pass_directories(source_version);
  if :: true -> goto call :: true fi;
  pass_directories(target_version);
  if :: true -> goto call :: true fi;
  // The lookup of the source.
  walk = absent;
#ifndef NO_CONFIRMATION
  if
  :: is_source_unconfirmed && MAY_REPEAT ->
     assert(!is_retry); is_source_unconfirmed = false; is_retry = true; goto attempt
  :: else -> is_source_unconfirmed = false
  fi;
#endif
  assert(source_version >= start_version && target_version >= start_version);
  // Another race may also cause the kernel's only repetition.
  if :: !is_retry -> is_retry = true; goto attempt :: true -> goto call fi
}
