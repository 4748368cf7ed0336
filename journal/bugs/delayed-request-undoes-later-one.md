# A delayed request undid a later, confirmed command

- **Found by** an independent tester (a model), area: operator. Both cases also show at 9639e88.
- **Symptom.** Denied traffic passed after a reload that had exited with 0. In one case a link dropped large packets, the operator interrupted a forwarded reload, and TCP delivered it after the
  next one. In the other, the primary paused while it parsed a large file, and applied it in its next term.
- **Cause.** Only the forwarding node knew whether the client still waited, and nothing bounded the time between its last check and the change.
- **Fix.** The forwarding node looks for its client after the primary's greeting. So the primary notes its epoch and its count of reloads before that greeting, and refuses a reload or a
  switchover if either has changed. The forwarding node repeats the request if its client still waits. The change is bound to that epoch. A local reload looks for its client after it has read the epoch,
  under the lock that orders reloads. A forwarded `--end` looks for its client before it acknowledges the connections that the primary has announced.
- **Not chosen.** Comparing the policy's batch: a later reload that restores the file in force writes no batch, and would be undone.
- **Tests.** `OperationsDelayedRequest.AnAbandoned*`, each of which fails without the fix, and `AReloadWhoseClientStillWaitsIsRepeated`. Both of the tester's scripts pass.
- **A regression of the first version,** which an independent tester (a model), area: fixes of the operator's tools, found too. 6 of 15 concurrent reloads of one file failed, since each kept invalidating the others for over 3 s. A reload that changes nothing is now never refused:
  `OperationsDelayedRequest.ConcurrentReloadsOfOneFileAllSucceed`.
- **Cost.** Of two concurrent forwarded commands, one may be sent twice. Among many concurrent reloads of different files, one that is refused for 3 s fails, with nothing applied. No message has changed.
