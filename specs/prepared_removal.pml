// A thread unlinks a name, or renames it over a target. The mount answers the kernel's lookups with
// results that may be from before the call, and the commit compares them. Other mounts change both
// names at any time. Names hold file ids, or 0; an even id is a directory.
//
// Properties: the kernel fails the call only for what a name held during the call. It applies a
// success to the files that the commit has found. ESTALE never reaches a program.
//
// weakened: ANSWER_ANY_RESULT A result with which the kernel sends no request answers a lookup too.
// weakened: NO_COMPARISON The commit does not compare the results.
// weakened: PREPARE_RETRY The kernel's second attempt gets prepared results too.

#define IS_DIRECTORY(id) (id != 0 && id % 2 == 0)
#define KERNEL_ENDS_CALL(source, target) (source == 0 || source == target || IS_DIRECTORY(target))

byte source_id = 1;
byte target_id;
byte prepared_source_id;
byte prepared_target_id;

active proctype Change() {
  do
  :: source_id = 0
  :: source_id = 1
  :: source_id = 3
  :: target_id = 0
  :: target_id = 1
  :: target_id = 2
  :: target_id = 5
  od
}

// For an earlier call of the thread with the same arguments, or for this one.
active proctype Prepare() {
  do
  :: prepared_source_id = source_id
  :: prepared_target_id = target_id
  od
}

active proctype Remove() {
  byte found_source_id;
  byte found_target_id;
  bool is_retry;
  bool is_prepared;
attempt:
  atomic {
    is_prepared = true;
#ifndef ANSWER_ANY_RESULT
    is_prepared = !KERNEL_ENDS_CALL(prepared_source_id, prepared_target_id);
#endif
#ifndef PREPARE_RETRY
    is_prepared = is_prepared && !is_retry;
#endif
    found_source_id = (is_prepared -> prepared_source_id : source_id);
    found_target_id = (is_prepared -> prepared_target_id : target_id)
  };
  if
  :: KERNEL_ENDS_CALL(found_source_id, found_target_id) -> assert(!is_prepared)
#ifndef NO_COMPARISON
  :: !KERNEL_ENDS_CALL(found_source_id, found_target_id) && is_prepared &&
     (found_source_id != source_id || found_target_id != target_id) ->
     assert(!is_retry);
     is_retry = true;
     goto attempt
#endif
  :: atomic { else -> assert(!is_prepared || (found_source_id == source_id && found_target_id == target_id)) }
  fi
}
