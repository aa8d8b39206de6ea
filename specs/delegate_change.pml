// A full home moves a fragment from a lost delegate to another one. Meanwhile it may get room and
// pull the fragment back, and the new delegate asks it whether its copy can be freed.
//
// Property (I15): the home's entry never names a delegate that has freed its copy.
//
// weakened: REPLACE_STORED A location record replaces the entry of data that the home stores.
// weakened: RELEASE_UNNAMED The home releases a copy if its entry names another delegate.

mtype = { AT_LOST_DELEGATE, AT_NEW_DELEGATE, STORED };
mtype entry = AT_LOST_DELEGATE;
bool has_copy; // At the new delegate.

#ifdef RELEASE_UNNAMED
#define IS_RELEASED (entry != AT_NEW_DELEGATE)
#else
#define IS_RELEASED (entry == STORED)
#endif

active proctype Relocation() {
end_first:
  entry != STORED;
  has_copy = true;
end_second:
  entry != STORED; // The check and the record are separate steps.
  d_step {
#ifdef REPLACE_STORED
    entry = AT_NEW_DELEGATE
#else
    entry = (entry == STORED -> STORED : AT_NEW_DELEGATE)
#endif
  }
}

active proctype Pull() { entry = STORED }

active proctype Delegate() {
end_copy:
  has_copy;
end_release:
  IS_RELEASED;
  has_copy = false
}

active proctype Monitor() { assert(entry != AT_NEW_DELEGATE || has_copy) }
