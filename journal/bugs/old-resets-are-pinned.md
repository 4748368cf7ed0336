# RSTs far from any failure were pinned

- **Found by** an independent tester (a model), area: NAT, with the script `old_resets_are_pinned`. It was a regression of [the pin](crash-loses-challenge-ack.md), and no release has it.
- **Symptom.** A subscriber reset its 100 connections 12 s away from any failure. All its new connections were then refused at its quota, by the code for `tcp_established`.
- **Cause.** A scan had a first batch, but no bounds in time. Each election prolongs a failure's record by 5 s, and each new primary scanned from the old first batch up to the present.
  A fetched row has its snapshot's batch, so all such rows looked recent. Two failures less than 5 s apart also covered the time between them.
- **Fix.** `LostReportDetector` gives each failure a window in group time, which it reads from the primary's heartbeats, and passes the windows with the request. `ResetDemoter` pins a row only if its RST is in one, and keeps earlier pins.
- **Test.** `StaleRowTest.ARepeatedScanPinsNoResetAfterTheFailureWindow` and the two tests after it. The next one checks that a RST inside a window is pinned, and stays so.
- **Cost.** A mutex for each request, and at most 64 windows. Nothing on the packet path, on disk or between peers.

## Why RSTs outside the windows are still demoted

A confirmed RST's time is computed from the row's deadline. That is too early if the connection was within `tcp_transitory` of its idle timeout, since a RST extends no deadline. It is also wrong if a reload has changed the timeout since, and too late if the subscriber has sent data since.
Skipping such a row would end a live connection even while there is room. Unpinned, it ends only while room is short, as at format level 0. That remaining case was [fixed later](pinned-connection-ends.md).
