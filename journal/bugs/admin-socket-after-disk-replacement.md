# No command reached a node after its disk was replaced

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** `ftnat status` failed until the node restarted.
- **Cause.** The socket file was on the old disk.
- **Fix.** An idle server checks the file each second, and listens again if it is gone.
- **Test.** `AdminServerTest.ListensAgainAfterItsDirectoryIsRemoved`.
- **Cost.** None.
