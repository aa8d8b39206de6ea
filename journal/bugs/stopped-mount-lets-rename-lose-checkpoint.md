# SIGTERM of a mount let a rename replace a checkpoint

**Found by** a model-run test of [the fix for a killed mount](killed-mount-loses-checkpoint.md). SIGKILL was safe, and SIGTERM was not.

**Symptom.** A write-behind mount got SIGTERM while a `close` waited for a paused server. The program ignored the error, and renamed the empty file over its checkpoint, in 5 of 8 rounds.
After an outage of over 12 s, the file was never marked.

**Cause.** The shutdown cancelled all requests first. That dropped the writes of a `close`, and failed it before the attribute was stored. It then waited only 2 s for the attributes, and ended the child that would have stored them.

**Fix.** A cancelled `close` keeps its writes for the shutdown's flush, and fails only once each buffered write is durable or its file is marked. The shutdown tries that for one `--timeout`, as the child does after SIGKILL.

[Write intents](killed-mount-loses-checkpoint.md) have since replaced that wait, which made a mount outlast SIGTERM while no metadata could change.

**Test.** `StoppedMountTest`.
