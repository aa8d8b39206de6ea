// A mount buffers a write, and its program renames the file on another mount after a close whose
// result it ignores. The write may fail, and the mount may die or be aborted at any time.
//
// Property: the rename succeeds only if the acknowledged write is durable.
//
// weakened: BUFFER_FIRST The write returns before its intent is stored.
// weakened: TRUST_SESSION The rename takes an open session for a living mount.
// weakened: ANSWER_ABORTED The mount answers a probe after an abort of its FUSE connection.
// weakened: ANSWER_FAILED It answers one before it has abandoned the intent of a failed write.

mtype = { NONE, LIVE, ABANDONED, BUFFERED, DURABLE, FAILED };

// etcd.
mtype intent = NONE;
bool has_session = true;
bool has_probe;
bool has_answer;

// The mount.
mtype outcome = NONE;
bool is_alive = true;
bool is_aborted;

active proctype Mount() {
#ifdef BUFFER_FIRST
  atomic { is_alive && !is_aborted -> outcome = BUFFERED };
  atomic { is_alive -> intent = LIVE };
#else
  atomic { is_alive -> intent = LIVE };
  atomic { is_alive && !is_aborted -> outcome = BUFFERED };
#endif
  if
  :: atomic { is_alive -> outcome = DURABLE }; atomic { is_alive -> intent = NONE }
  :: atomic { is_alive -> outcome = FAILED }; atomic { is_alive -> intent = ABANDONED }
  fi
}

active proctype Renewal() {
  atomic {
    (is_alive && has_probe
#ifndef ANSWER_ABORTED
      && !is_aborted
#endif
#ifndef ANSWER_FAILED
      && !(outcome == FAILED && intent == LIVE)
#endif
    )
  };
  has_answer = true
}

active proctype Death() { is_alive = false }
active proctype Abort() { is_aborted = true }
active proctype Expiry() { has_session = false }

active proctype Rename() {
  bool is_answered;
  // The close returns.
  outcome == DURABLE || outcome == FAILED || (outcome == BUFFERED && (!is_alive || is_aborted));
  do
  :: intent == NONE -> break
  :: intent == LIVE && has_session ->
#ifdef TRUST_SESSION
     break
#else
     if
     :: is_answered -> break
     :: else -> has_probe = true; is_answered = has_answer
     fi
#endif
  od;
  assert(outcome == DURABLE)
}
