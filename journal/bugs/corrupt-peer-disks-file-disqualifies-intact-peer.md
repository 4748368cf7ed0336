# A flipped bit in `peer-disks.json` disqualified an intact peer

- **Found by** an independent tester (a model), area: recovery. The file is unreleased.
- **Symptom.** With a changed digit in a peer's batch and the third disk lost, no automatic recovery started.
- **Cause.** The file had no checksum, so the peer counted as rolled back.
- **Fix.** It has one, and is ignored if that is wrong.
- **Test.** `PeerDiskRecorder.IgnoresAFileWithAChangedDigit`.
