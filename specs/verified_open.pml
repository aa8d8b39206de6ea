// A thread opens an existing file with O_CREAT. The mount answers its lookup with a result that may
// be from before the call, and verifies the name in the getattr request of the permission check.
// Other mounts replace the file at any time.
//
// Properties: an open returns a file that had the name during the call. ESTALE never reaches a
// program.
//
// weakened: NO_VERIFICATION The getattr request does not look the name up again.
// weakened: VERIFY_RETRY The kernel's second attempt gets a prepared result too.

byte named_id = 1;
byte prepared_id;

active proctype Replace() {
  do
  :: d_step { named_id < 4 -> named_id++ }
  od
}

// An earlier call of the thread, or another thread's call.
active proctype Prepare() {
  do
  :: d_step { prepared_id != named_id -> prepared_id = named_id }
  od
}

active proctype Open() {
  byte first_id = 0;
  byte found_id;
  bool is_retry;
  bool is_prepared;
  first_id = named_id;
attempt:
  atomic {
#ifdef VERIFY_RETRY
    is_prepared = prepared_id != 0;
#else
    is_prepared = prepared_id != 0 && !is_retry;
#endif
    found_id = (is_prepared -> prepared_id : named_id)
  };
#ifndef NO_VERIFICATION
  if
  :: is_prepared && found_id != named_id -> assert(!is_retry); is_retry = true; goto attempt
  :: else
  fi;
#endif
  assert(found_id >= first_id)
}
