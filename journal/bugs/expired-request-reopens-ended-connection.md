# The request of a dropped packet reopened a connection after `connections --end`

**Found by** an independent tester (a model), area `core`. Rank 2.

**Symptom.** Two disks hung for 5 s, and 84 of 100 first datagrams were dropped. `--end` ended all 100 connections and exited with 0. The 84 were then listed again, and admitted inbound packets.

**Cause.** `RequestServer` ran a request that waited for the disks however long ago its holder had dropped the frame. It found the terminated row and opened it as a new connection.

**Fix.** The server records when it first saw each request, and neither runs nor answers one that is older than the hold limit. A frame with a request leaves only with an answer, so none leaves without its change.

**Tests.** `WorkerTest.AnExpiredDiskWaitDoesNotReopenATerminatedConnection`, and `expired_request_reopens_ended_connection`.

**Cost and limits.** No format or message changes. A request has no time of its own, so a delay before the primary's worker sees it does not count (`WorkerTest.ALateRequestStartsTheIdleTimeLate`).
