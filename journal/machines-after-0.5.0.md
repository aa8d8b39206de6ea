# The main job on 107 machines, after 0.5.0

## Questions

One host cannot answer these. Its cores saturate before 64 disks do, and its round trips take microseconds.

1. Where does the time of each workload go, at 4,000 and 20,000 ranks?
2. Does the restart of 20,000 ranks still collapse, also with a client that is short of CPU time?
3. What limits 100,000 files: etcd, the services, their new limit on users' operations, or the mounts?
4. After the changes for speed: what did they gain with 40 mounts and round trips of 2 ms?

The smallest cluster for them has 64 storage hosts, the width of a file, 3 metadata hosts, and the 40 clients that saturate the disks.
