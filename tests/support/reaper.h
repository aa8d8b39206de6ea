#pragma once

namespace stripeflow::test {

// Makes sure that nothing of this test process outlives it, however it ends. $TMPDIR becomes a new
// directory, and every descendant inherits a variable that names it. Once this process has ended, a
// detached reaper kills the processes with that variable, and unmounts and removes the directory.
//
// It runs before the first test of each executable that uses TemporaryDirectory or Subprocess.
void StartReaper();

}  // namespace stripeflow::test
