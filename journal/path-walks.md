# One call for a path

## Problem

The kernel may cache no name, so each component of each path was a serial call of the metadata service: 10.5 lookups for a create and a rename two directories deep, and 5.2 for each file of `ls -l`.
