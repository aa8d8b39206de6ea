// The exception of I14, on one byte of a full home. NEW overwrites OLD and has no group yet; it is
// stored at the home or at a delegate. OLD shares its writer's group with MATE, and that group may be
// late, never arrive, or be lost with its holder's disk. A pass lists the records, and later frees
// OLD without building a group. Any disk may be lost at any step, any number of times.
//
// Properties, against a system that never frees OLD:
// - A read of the byte returns the same value.
// - MATE is protected whenever its writer may have been acknowledged.
//
// weakened: FREE_BEHIND_DELEGATE The replacement may be at a delegate.
// weakened: FREE_GROUPED         The pass frees OLD although a group has it.
// weakened: FREE_ABOVE_FLOOR     It frees OLD while its writer's group may still arrive.

#define NONE 0
#define OLD 1
#define NEW 2

bool has_old = true;
bool would_have_old = true; // Without freeing.
bool has_old_group;
bool has_new;
bool has_new_group;
bool is_new_remote;
bool is_floor_passed;
bool is_free_pending;

#define READ(old) (has_new -> NEW : (old -> OLD : NONE))

active proctype OldWriter() {
  do
  :: d_step { !is_floor_passed && would_have_old -> has_old_group = true }
  :: is_floor_passed = true
  od
}

active proctype NewWriter() {
  if
  :: has_new = true
  :: d_step { has_new = true; is_new_remote = true }
  fi;
  do
  :: d_step { has_new -> has_new_group = true } // The writer's, or a repair's.
  :: d_step { has_new -> is_new_remote = false } // The home pulls it.
  od
}

// A restart of any server ends the pass.
active proctype Disks() {
  do
  :: d_step { has_old_group = false; is_free_pending = false }
  :: d_step { has_new_group = false; is_free_pending = false }
  :: d_step { // The delegate's. Without a group, the home revokes the location.
       has_new = has_new && (!is_new_remote || has_new_group);
       is_free_pending = false
     }
  :: d_step { // The home's. It is rebuilt from the groups.
       would_have_old = would_have_old && has_old_group;
       has_old = has_old && has_old_group;
       has_new = has_new && has_new_group;
       is_free_pending = false
     }
  od
}

active proctype Coordinator() {
  do
  :: d_step { // OpenWindow.
       is_free_pending = has_old && has_new;
#ifndef FREE_BEHIND_DELEGATE
       is_free_pending = is_free_pending && !is_new_remote;
#endif
#ifndef FREE_ABOVE_FLOOR
       is_free_pending = is_free_pending && is_floor_passed;
#endif
     };
#ifndef FREE_GROUPED
     is_free_pending = is_free_pending && !has_old_group; // ListGroups.
#endif
     d_step { has_old = has_old && !is_free_pending; is_free_pending = false }
  od
}

active proctype Checker() {
  assert(READ(has_old) == READ(would_have_old) && (!has_old_group || has_old))
}
