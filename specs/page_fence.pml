// A change of one byte has failed, and may still take effect. A restart then maps the page, stores
// the value that the byte has, and calls msync. The write-back finds no difference, so the byte
// keeps a version below that of the failed change.
//
// Property: after a successful msync, the byte keeps the stored value.
//
// weakened: NO_READ_FENCE   Only the write-back fences.
// weakened: KEEP_CREDITS    The fence revokes no credit.
// weakened: SKIP_QUEUE      The fence does not wait for the appends in the log's queue.
// weakened: KEEP_TRUNCATES  The mount does not fence the metadata service.
// weakened: NO_REWRITE      The mount gives the page no new version while a disk is absent.
// weakened: NO_VERIFICATION The mount does not compare the page after the disk's return.

mtype = { kHasCredit, kQueued, kTruncate, kOnAbsentDisk, kEnded };

mtype change;
byte value;
bool is_rewritten;

inline Fence() {
  skip;
#ifndef KEEP_CREDITS
  change = (change == kHasCredit -> kEnded : change);
#endif
#ifndef SKIP_QUEUE
  change != kQueued;
#endif
#ifndef KEEP_TRUNCATES
  change = (change == kTruncate -> kEnded : change)
#endif
}

active proctype FailedChange() {
  if
  :: change = kHasCredit
  :: change = kTruncate
  :: change = kOnAbsentDisk
  fi;
  change = (change == kHasCredit -> kQueued : change);
  d_step {
    value = (change != kEnded && !is_rewritten -> 1 : value);
    change = kEnded
  }
}

active proctype Restart() {
  byte page;
  bool was_absent, is_absent;
  change != 0;
  was_absent = change == kOnAbsentDisk;
#ifndef NO_READ_FENCE
  Fence();
#endif
  page = value;
  is_absent = change == kOnAbsentDisk;
  Fence();
  atomic { // A rewrite is conditional on the bytes that were compared.
#ifndef NO_VERIFICATION
    !was_absent || value == page; // Otherwise msync fails.
#endif
#ifdef NO_REWRITE
    skip
#else
    is_rewritten = is_absent
#endif
  };
  change == kEnded -> assert(value == page)
}
