// Freeing a dead fragment above the version floor, because only earlier incarnations of its home
// have acknowledged it. Its writer still runs: it sends the group of the fragment, and after a
// refusal it sends the fragment again. The home restarts at any step.
//
// Property: if the holder accepts the group, then the fragment exists or a pass has seen the group,
// and with it the other members that it must protect.
//
// weakened: NO_HOLDER_FENCE  The holder lists its groups without learning the home's incarnation.
// weakened: FENCE_RESENT     A fragment still counts as fenced after it was sent again.
// weakened: KEEP_PASS_OPEN   Sending it again does not end the open pass.
// weakened: ADMIT_WHILE_FREE The home accepts the fragment while the record that frees it is queued.

byte incarnation = 1;
byte holder_fence = 1;
bool is_stored = true;
bool is_resent;
bool is_pass_open;
bool is_free_queued;
bool has_group;
bool was_group_seen;

active proctype Writer() {
  byte acknowledged_by = 1;
  do
  :: atomic { acknowledged_by >= holder_fence -> has_group = true; break }
  :: d_step {
       acknowledged_by < holder_fence ->
#ifndef KEEP_PASS_OPEN
       is_pass_open = is_pass_open && is_resent;
#endif
#ifndef FENCE_RESENT
       is_resent = true;
#endif
       if
#ifndef ADMIT_WHILE_FREE
       :: is_free_queued
#endif
       :: else -> is_stored = true; acknowledged_by = incarnation
       fi
     }
  od
}

active proctype Home() {
  do
  :: d_step { is_free_queued -> is_free_queued = false; is_stored = false }
  :: d_step {
       incarnation < 3 ->
       incarnation++;
       is_resent = false;
       is_pass_open = false;
       is_free_queued = false
     }
  :: holder_fence = incarnation // A cluster view or a scan arrives.
  od
}

active proctype Coordinator() {
  byte listed_by;
  bool is_fenced;
  do
  :: d_step { // OpenWindow.
       is_pass_open = true;
       listed_by = incarnation;
       is_fenced = is_stored && incarnation > 1 && !is_resent
     };
     d_step { // ListGroups.
#ifndef NO_HOLDER_FENCE
       holder_fence = (listed_by > holder_fence -> listed_by : holder_fence);
#endif
       was_group_seen = was_group_seen || (has_group && is_stored)
     };
     is_free_queued = is_free_queued || (is_fenced && is_pass_open)
  od
}

active proctype Checker() { assert(!has_group || is_stored || was_group_seen) }
