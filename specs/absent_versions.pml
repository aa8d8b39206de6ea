// Freeing a failed write's fragment while a disk is absent. The disk leaves and returns at any step,
// and each of those changes its shard's epoch. The home learns the epoch late, and notes the first
// version that it issues afterwards. The writer stores the group on that disk if it is present.
//
// Property (I20): no fragment is freed while a group that the pass cannot see has it.
//
// weakened: ANY_VERSION The pass also frees fragments from before the home knew of the absence.
// weakened: ANY_EPOCH   It accepts what the home has noted for an earlier absence.

#define MAX_EPOCH 3
#define IS_ABSENT(value) (value % 2 == 1)

byte epoch;
byte noted_epoch;
bool is_written;
bool is_after_note;
bool has_unseen_group;
bool is_freed;

active proctype Cluster() {
  do
  :: d_step { epoch < MAX_EPOCH -> epoch++ }
  :: d_step { IS_ABSENT(epoch) && noted_epoch != epoch -> noted_epoch = epoch; is_after_note = false }
  od
}

active proctype Writer() {
  d_step { is_written = true; is_after_note = true };
  // After the pass, the returned disk refuses the group; see writer_fence.pml.
  d_step { !IS_ABSENT(epoch) && !is_freed -> has_unseen_group = true }
}

active proctype Pass() {
  d_step {
#if defined(ANY_VERSION)
    is_written && IS_ABSENT(epoch) && noted_epoch == epoch ->
#elif defined(ANY_EPOCH)
    is_written && IS_ABSENT(epoch) && noted_epoch != 0 && is_after_note ->
#else
    is_written && IS_ABSENT(epoch) && noted_epoch == epoch && is_after_note ->
#endif
    is_freed = true
  }
}

active proctype Checker() { assert(!(is_freed && has_unseen_group)) }
