# A mount kept returning to a service that was cut off from the servers

**Found by** a model-run test of names beside partitions.

**Symptom.** One service reached etcd and the clients, but no server. Changes of names waited up to 10 s, and then 1.2 s again and again. Release 0.5.0 waited once, for up to 6.6 s.

**Cause.** A mount returns to its own service once that answers a probe quickly. The probe was a lookup of `/`, and lookups no longer wait for the witnesses of unrelated changes.

**Fix.** The probe is a change without an effect, the activation of format version 0, which needs the witnesses on a service of 0.5.0 too.
A read of that version did not help: it stops waiting for witnesses that have been silent for 10 s.

**Cost.** The probe always takes a round trip to etcd, and counts as `activate_format` in the metrics. The first call still waits 5 s for its copy, since the service cannot tell a partition from witnesses that are flushing.

**Test.** `WitnessQuorumTest.AClientDoesNotReturnToAServiceThatReachesNoWitness`.
