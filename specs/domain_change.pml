// Changes of the failure domains in force (I19). Servers 0 and 1 are in one domain or in two, and
// server 2 is always in another. A record stands for a parity group or the copies of a size mark: it
// is on server 0 and on one more. Writers and holders may have old views. Servers 0 and 1 lose their
// disks together at any step, and decide from a later view whether that was the loss of one domain.
//
// Properties: if they decide so, no record was only on these two. If the cluster was protected at
// the loss, they decide so.
//
// weakened: NO_FENCE           The holder accepts a record that was placed by older domains.
// weakened: NO_LEASE_WAIT      Regrouping starts before every lease from before the change has ended.
// weakened: ANY_REVISION       A regrouping that began before the latest change counts.
// weakened: CHANGE_DURING_LOSS The domains change while a disk is lost.

#define MAX_REVISION 4
#define IS_MERGED(revision) ((revision) % 2 == 1)
#define IS_PROTECTED (IS_MERGED(revision) && regrouped_revision == revision)

byte revision;
byte regrouped_revision;
byte holder_revision;
byte leased_revision;  // No server with an older view has a lease.
bool has_confined_record;
bool is_lost;

active proctype Registry() {
  do
  :: d_step {
#ifndef CHANGE_DURING_LOSS
       !(is_lost && IS_PROTECTED) &&
#endif
       revision < MAX_REVISION -> revision++
     }
  :: holder_revision = revision
  :: leased_revision = revision
  od
}

active proctype Writer() {
  byte view;
  do
  :: view = revision
  :: d_step {
       !IS_MERGED(view) && !is_lost && holder_revision >= leased_revision ->
       if
#ifndef NO_FENCE
       :: view < holder_revision -> skip
#endif
       :: else -> has_confined_record = true
       fi
     }
  od
}

active proctype Regrouper() {
  byte view;
  do
  :: view = revision;
#ifndef NO_LEASE_WAIT
     leased_revision >= view;
#endif
     d_step { !is_lost -> has_confined_record = has_confined_record && !IS_MERGED(view) };
#ifdef ANY_REVISION
     regrouped_revision = revision
#else
     regrouped_revision = view
#endif
  od
}

active proctype Loss() {
  bool was_protected;
  d_step { is_lost = true; was_protected = IS_PROTECTED };
  d_step {
    assert(!IS_PROTECTED || !has_confined_record);
    assert(IS_PROTECTED || !was_protected)
  }
}
