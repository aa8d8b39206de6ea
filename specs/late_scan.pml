// A home has restarted after a crash, and has skipped the scan of an absent holder. Its disk may
// have lost a fragment that only the holder's group lists. The holder returns, the home scans it,
// and a pass runs at any time. A pass frees a group whose member the home has not listed.
//
// Properties: the group of a lost fragment is never freed, and the home has the fragment in the end.
// Without a rollback, the scan adds nothing, although the home frees an overwritten fragment.
//
// weakened: NO_LATE_SCAN         The home never scans the holder.
// weakened: PASS_BEFORE_SCAN     The home accepts a pass with the holder's disk before the scan.
// weakened: KEEPS_OPEN_PASSES    A pass that has listed the home before the scan continues.
// weakened: TRUSTS_OLD_VIEW      The home accepts each pass while its view shows an acting owner.
// weakened: SCANS_ALL_POSITIONS  The scan also adds members from before the end of the home's log.

bool is_rolled_back, has_fragment, has_group = true;
bool has_returned, is_return_in_view, is_scan_pending = true, is_pass_open;

proctype ReturnHolder() {
  has_returned = true;
  is_return_in_view = true
}

proctype ScanHolder() {
  bool has_member;
  is_return_in_view;
#if defined(SCANS_ALL_POSITIONS)
  has_member = has_group;
#elif !defined(NO_LATE_SCAN)
  has_member = has_group && is_rolled_back;
#endif
  if
  :: has_member && !has_fragment ->
     assert(is_rolled_back);
     has_fragment = true;
#ifndef KEEPS_OPEN_PASSES
     is_pass_open = false
#endif
  :: else
  fi;
  is_scan_pending = false
}

proctype RunPasses() {
  bool is_listed, uses_holder, is_accepted;
  do
  :: atomic { is_pass_open = true; is_listed = has_fragment };
     uses_holder = has_returned;
     // The home checks the pass when it lists its own groups, which precedes any freeing.
#if defined(PASS_BEFORE_SCAN)
     is_accepted = is_pass_open;
#elif defined(TRUSTS_OLD_VIEW)
     is_accepted = is_pass_open && !(is_scan_pending && is_return_in_view);
#else
     is_accepted = is_pass_open && !(is_scan_pending && uses_holder);
#endif
     if
     :: is_accepted && uses_holder && !is_listed ->
        assert(!is_rolled_back);
        has_group = false
     :: else
     fi
  :: break
  od
}

init {
  if
  :: is_rolled_back = true
  :: has_fragment = true
  :: skip  // The fragment was overwritten and freed.
  fi;
  atomic { run ReturnHolder(); run ScanHolder(); run RunPasses() }
  _nr_pr == 1;
  assert(!is_rolled_back || (has_fragment && has_group))
}
