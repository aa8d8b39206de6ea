// The witnesses of etcd's changes. Services acknowledge changes and replace the witness set. Then
// etcd returns to any earlier revision, the services forget everything, and any servers stay down.
//
// Property: an etcd that lacks an acknowledged change is never confirmed.
//
// A second part starts from two failure domains beside a rebuilt one. Any servers of one domain are
// lost, and may all return on empty disks.
//
// Properties: while both domains have a server, etcd is confirmed and changes are acknowledged. They
// are also acknowledged once the rebuilt domain has returned.
//
// weakened: ACK_AFTER_TIMEOUT     A change is acknowledged without a majority.
// weakened: CONFIRM_AFTER_TIMEOUT One renewal confirms etcd.
// weakened: UNWITNESSED_PROPOSAL  A new set takes effect before the old one has saved the proposal.
// weakened: IGNORE_PROPOSED_SET   The confirmation does not ask the proposed set.
// weakened: CACHED_SET            A service uses a set that it read before the change.
// weakened: DROP_REBUILT_DOMAIN   The rebuilt domain leaves the set.
// weakened: AWAIT_REBUILT_DOMAIN  Beside empty disks, the confirmation waits for the rebuilt domain.
// weakened: EQUAL_SERVER_COUNTS   The larger domain has only as many witnesses as the smaller one.

#define SERVER_COUNT 3
#define MAX_REVISION 5

// Sets of servers are bit masks. Bit 3 is the rebuilt server, and bit 4 a second vote of server 0.
#define REBUILT_SERVER 8
#define SECOND_VOTE 16
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define VOTES(servers) ((servers) | ((servers) & 1) * SECOND_VOTE)
#define IS_MAJORITY(servers, set) (2 * COUNT(VOTES(servers) & (set)) > COUNT(set))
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

// Server 0 is one domain, and servers 1 and 2 are the other.
#if defined(DROP_REBUILT_DOMAIN)
#define SELECTED_SET (7 | SECOND_VOTE)
#elif defined(EQUAL_SERVER_COUNTS)
#define SELECTED_SET (3 | REBUILT_SERVER)
#else
#define SELECTED_SET (7 | SECOND_VOTE | REBUILT_SERVER)
#endif

#ifdef AWAIT_REBUILT_DOMAIN
#define AWAITED_SERVERS (7 | REBUILT_SERVER)
#else
#define AWAITED_SERVERS 7
#endif

inline check_loss_in_one_domain() {
  byte lost, emptied, silent;
  if :: lost = 1 :: lost = 2 :: lost = 4 :: lost = 6 fi;
  if :: emptied = 0 :: emptied = lost fi;
  silent = lost & ~emptied | REBUILT_SERVER;
  if
  :: (silent & 1) != 0 || (silent & 6) == 6
  :: else ->
     // An empty disk has no evidence, but it saves later changes.
     assert(IS_MAJORITY(7 & ~silent, SELECTED_SET));
     assert(!IS_MAJORITY(silent, SELECTED_SET));
     assert(!IS_MAJORITY(lost | silent, SELECTED_SET) || (silent & AWAITED_SERVERS) == 0)
  fi;
  assert(IS_MAJORITY(7 & ~silent | REBUILT_SERVER, SELECTED_SET));
  lost = 0; emptied = 0; silent = 0
}

init {
  byte set, old_revision;
  check_loss_in_one_domain();
  members[0] = 7;
  do
  :: saved[0] = last_revision
  :: saved[1] = last_revision
  :: saved[2] = last_revision
  :: atomic { last_revision < MAX_REVISION ->
       write_record(members[last_revision], proposed[last_revision]) }
  :: atomic { last_revision < MAX_REVISION ->
       if :: set = 1 :: set = 6 :: set = 7 :: set = 7 | SECOND_VOTE fi;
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
