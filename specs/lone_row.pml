// The revocation of a failed write that has one of its two rows. After the loss of two members, that
// row describes a fragment that nothing can reconstruct, and hides the old value. The home fences
// and asks the holders one at a time, then frees the rows that it has seen, and the fragment.
// Meanwhile the writer may continue, a pass may replace the group, and one holder may lose its disk.
//
// Property (I13): the revocation frees no row of an acknowledged write.
//
// weakened: IGNORE_LOST_DISK A holder that has lost records counts as having had no row.
// weakened: NO_WRITER_FENCE  A holder accepts the writer's row after its answer.
// weakened: NO_PASS_FENCE    It accepts the row of an open pass after its answer.
// weakened: RESEND_ONE_ROW   A fenced writer sends only the row that was refused.
// weakened: RESEND_SAME_ID   It sends both rows again, but as the same group.

// Each row has a holder of its own: 0 and 1 for the writer's group, and 2 and 3 for that of the pass.
#define HOLDER_COUNT 4
#define BIT(holder) (1 << (holder))
#define WRITER_ROWS 3
#define PASS_ROWS 12

byte rows;   // A bit for each holder.
byte fenced; // The same.
byte lost;
bool is_acknowledged, is_revoking;
bool has_resent_group; // Both rows of a new group.

#ifdef NO_WRITER_FENCE
#define ACCEPTS_WRITER(holder) true
#else
#define ACCEPTS_WRITER(holder) ((fenced & BIT(holder)) == 0)
#endif
#ifdef NO_PASS_FENCE
#define ACCEPTS_PASS(holder) true
#else
#define ACCEPTS_PASS(holder) !(fenced & BIT(holder))
#endif

active proctype Writer() {
  d_step { ACCEPTS_WRITER(0) -> rows = rows | BIT(0) };
  if
  :: d_step { ACCEPTS_WRITER(1) -> rows = rows | BIT(1) }
  :: !ACCEPTS_WRITER(1) -> // It pins or resends the fragment, which the home refuses meanwhile.
     !is_revoking;
#if defined(RESEND_ONE_ROW)
     rows = rows | BIT(1)
#elif defined(RESEND_SAME_ID)
     rows = rows | WRITER_ROWS
#else
     has_resent_group = true
#endif
  fi;
  is_acknowledged = true
}

active proctype Pass() {
  d_step { ACCEPTS_PASS(2) -> rows = rows | BIT(2) };
  d_step { ACCEPTS_PASS(3) -> rows = rows | BIT(3) };
  is_acknowledged; // It has listed the rows that it frees.
  rows = rows & ~BIT(0);
  rows = rows & ~BIT(1)
}

active proctype DiskLoss() {
  byte holder;
  atomic {
    select(holder : 0 .. HOLDER_COUNT - 1);
    lost = BIT(holder);
    rows = rows & ~lost;
    holder = 0
  }
}

byte seen;
bool is_revoked;

active proctype Home() {
  byte holder, lacking;
  is_revoking = true;
  do
  :: atomic {
       fenced != (WRITER_ROWS | PASS_ROWS) ->
       select(holder : 0 .. HOLDER_COUNT - 1);
       if
       :: !(fenced & BIT(holder)) ->
          fenced = fenced | BIT(holder);
          seen = seen | (rows & BIT(holder));
#ifndef IGNORE_LOST_DISK
          lacking = lacking | (lost & BIT(holder))
#endif
       :: else
       fi;
       holder = 0
     }
  :: else -> break
  od;
  is_revoked = ((seen | lacking) & WRITER_ROWS) != WRITER_ROWS &&
               ((seen | lacking) & PASS_ROWS) != PASS_ROWS;
  is_revoking = false // The home may stop while its requests to the holders are in flight.
}

active proctype DelayedFree() { is_revoked -> rows = rows & ~seen }

active proctype Checker() {
  assert(!is_acknowledged || has_resent_group || ((rows | lost) & WRITER_ROWS) == WRITER_ROWS ||
         ((rows | lost) & PASS_ROWS) == PASS_ROWS)
}
