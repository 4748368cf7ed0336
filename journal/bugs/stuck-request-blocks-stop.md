# A stuck forwarded request blocked a stop, and used up the admin socket

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A peer link dropped large packets. After one `ftnat status` or an interrupted reload, SIGTERM did not stop a node. Repeated commands reached the limit of admin clients.
- **Cause.** Both ends of a request's channel waited for 110 s while the peer answered heartbeats, whether or not anyone needed the reply. A stop waits for them before its handover.
- **Fix.** Once the client is gone or the node stops, the usual timeout of 2 s without progress applies.
- **Not chosen.** Closing the channel at once, which would also fail a request that is about to end.
- **Tests.** `OperationsDelayedRequest.AnIncompleteRequestDoesNotPreventThePrimarysStop` and `AMissingReplyDoesNotPreventTheSendersStop`, which fail without the fix. The three variants of the tester's script pass.
- **Cost.** None.
