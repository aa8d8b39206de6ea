# `cp` replaced a file that the user had not named

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `cp -r FILE sf:/archive/` without that directory created the file `/archive`, so a loop kept only its last file.
`cp sf:/file /dev/fd/1 >> output` replaced `output`, which lost its contents and all later output. Both exited with 0.

**Cause.** The check of a trailing slash depended on `-r` instead of the source's type. Only the literal `/dev/stdout` counted as a descriptor.

**Fix.** A trailing slash needs a directory as the source or target. Any target that leads to a descriptor of the command is written through that descriptor, if it was inherited.
A second independent model-run test then appended a large file to itself without end, so a descriptor of the source is refused.

A path under `/proc` to a descriptor of another process still counted as a symbolic link, so its file was replaced. Any link in `/proc` to a regular file is now refused as a target.
Opening it, as GNU `cp` does, would truncate the file under the other process's offset.

**Tests.** `FileToolsTest.ATrailingSlashCreatesOnlyADirectory` and `FileToolsTest.ACopyToADescriptor*`.
