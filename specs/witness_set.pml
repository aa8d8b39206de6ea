// The witnesses of etcd's changes. Services acknowledge changes and replace the witness set. Then
// etcd returns to any earlier revision, the services forget everything, and any servers stay down.
//
// Property: an etcd that lacks an acknowledged change is never confirmed.
//
// weakened: ACK_AFTER_TIMEOUT     A change is acknowledged without a majority.
// weakened: CONFIRM_AFTER_TIMEOUT One renewal confirms etcd.
// weakened: UNWITNESSED_PROPOSAL  A new set takes effect before the old one has saved the proposal.
// weakened: IGNORE_PROPOSED_SET   The confirmation does not ask the proposed set.
// weakened: CACHED_SET            A service uses a set that it read before the change.

#define SERVER_COUNT 3
#define MAX_REVISION 5

// Sets of servers are bit masks.
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define IS_MAJORITY(servers, set) (2 * COUNT((servers) & (set)) > COUNT(set))
#define SAVERS(revision) ((saved[0] >= revision) + 2 * (saved[1] >= revision) + 4 * (saved[2] >= revision))

#ifdef UNWITNESSED_PROPOSAL
#define IS_PROPOSAL_SAVED true
#else
#define IS_PROPOSAL_SAVED IS_MAJORITY(SAVERS(proposal_revision), members[last_revision])
#endif

// etcd's history.
byte members[MAX_REVISION + 1];
byte proposed[MAX_REVISION + 1];
byte last_revision;
byte proposal_revision;

byte saved[SERVER_COUNT];
byte acknowledged_revision;

inline write_record(new_members, new_proposed) {
  members[last_revision + 1] = new_members;
  proposed[last_revision + 1] = new_proposed;
  last_revision++
}

init {
  byte set, old_revision;
  members[0] = 7;
  do
  :: saved[0] = last_revision
  :: saved[1] = last_revision
  :: saved[2] = last_revision
  :: atomic { last_revision < MAX_REVISION ->
       write_record(members[last_revision], proposed[last_revision]) }
  :: atomic { last_revision < MAX_REVISION ->
       if :: set = 1 :: set = 6 :: set = 7 fi;
       write_record(members[last_revision], set);
       proposal_revision = last_revision;
       set = 0 }
  :: atomic { last_revision < MAX_REVISION && proposed[last_revision] != 0 && IS_PROPOSAL_SAVED ->
       write_record(proposed[last_revision], 0); proposal_revision = 0 }
  :: atomic {
#if defined(CACHED_SET)
       IS_MAJORITY(SAVERS(last_revision), members[0]) ->
#elif !defined(ACK_AFTER_TIMEOUT)
       IS_MAJORITY(SAVERS(last_revision), members[last_revision]) ->
#endif
       acknowledged_revision = last_revision }
  :: atomic { acknowledged_revision > 0 ->
       for (old_revision : 0 .. acknowledged_revision - 1) {
         // A server with a later change would report the rollback, so exactly these are silent.
         set = SAVERS(old_revision + 1);
#if defined(CONFIRM_AFTER_TIMEOUT)
         assert(set == 7)
#elif defined(IGNORE_PROPOSED_SET)
         assert(IS_MAJORITY(set, members[old_revision]))
#else
         assert(IS_MAJORITY(set, members[old_revision]) || IS_MAJORITY(set, proposed[old_revision]))
#endif
       }
       set = 0;
       old_revision = 0 }
  od
}
