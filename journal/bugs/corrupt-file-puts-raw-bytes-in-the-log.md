# A corrupt `peer-disks.json` put raw bytes into the node's log

- **Found by** `System.faults`, which could not decode a log as UTF-8 after a corrupted disk. The file is unreleased.
- **Cause.** The parser's error quotes the bytes that it read. The failed run's log was not kept, so that this was its line is inferred.
- **Fix.** The warning gives only the offset.
- **Test.** `PeerDiskRecorder.LogsNoByteOfACorruptFile`, which failed without the fix.
