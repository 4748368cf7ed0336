# A primary's crash lost the due events older than 60 s

- **Found by** the project's journal ([event-export.md](../event-export.md)); the manual stated it as a limit.
- **Symptom and cause.** Only the primary kept events past 60 s while a collector was unreachable.
- **Fix and cost.** Those of [k93-export-at-least-once.md](k93-export-at-least-once.md): every node keeps an event until it is settled.
- **Tests.** `ExportQueue.ANewConnectionRepeatsWhatWasAcknowledgedInTheLast60Seconds`. `IpfixTest.NewPrimarySendsItsWindowAgainAfterLostConnection` asserted
  the bug, that a new primary omits an old event which nobody had acknowledged. It now expects both events on both connections.
  `IpfixTest.NewPrimaryOmitsEventsThatWereAcknowledgedLongAgo` has its former assertions, for an event that was acknowledged.
