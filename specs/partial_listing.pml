// The acting owner of a rebuilt shard loads its cache without a silent delegate, while a write stores
// its copy, tells its location, stores its group and is acknowledged. The cache may be dropped at any time.
//
// Property (I11): a loaded cache has every acknowledged write.
//
// weakened: SKIP_ANY_DELEGATE A load may leave out the delegate of an unconfirmed write.
// weakened: CHECK_AT_END      It looks for unconfirmed writes only after it has listed.
// weakened: CONFIRM_EARLY     The writer confirms before it has stored the group.

mtype = { ABSENT, LOADING, LOADED };
mtype cache = ABSENT;
bool is_cached; // The cache has the write.
bool has_copy, has_group, is_unconfirmed, is_acknowledged;

active proctype Writer() {
  has_copy = true;
  d_step { is_unconfirmed = true; is_cached = cache != ABSENT };
#ifdef CONFIRM_EARLY
  is_unconfirmed = false;
#endif
  has_group = true;
  if
  :: is_acknowledged = true; is_unconfirmed = false
  :: is_unconfirmed = false; is_acknowledged = true
  fi
}

active proctype ActingOwner() {
  bool needs_delegate, is_listed;
  do
  :: d_step { cache = LOADING; is_cached = false };
#if !defined(SKIP_ANY_DELEGATE) && !defined(CHECK_AT_END)
     needs_delegate = is_unconfirmed;
#endif
     is_listed = has_group;
#ifdef CHECK_AT_END
     needs_delegate = is_unconfirmed;
#endif
     if
     :: is_listed = is_listed || has_copy
     :: !needs_delegate // The delegate is silent.
     fi;
     d_step { cache = LOADED; is_cached = is_cached || is_listed };
     assert(!is_acknowledged || is_cached);
     d_step { cache = ABSENT; is_cached = false }
  od
}
