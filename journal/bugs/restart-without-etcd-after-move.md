# A member that restarted during a move dialed the old member

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** Without etcd, it never joined.
- **Cause.** A member without a quorum keeps the old member's address, but a new process needs an answer from the new one.
- **Fix.** A process that starts during a move uses the new address.
- **Test.** `FleetReportsTest.AMemberThatStartsDuringAMoveKeepsTheNewPeer`.
- **Cost.** None.
