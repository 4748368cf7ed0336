# Export to several collectors

## Problem

Operators who must retain allocation records send them to two independent systems, often by syslog. The exporter had one IPFIX collector.

## Options

None of these was benchmarked; the sizes follow from the 40-byte entry and the limit of 2^22 events.

| Option | For | Against |
| --- | --- | --- |
| One window, and a cursor for each collector | 160 MiB at most in all | An unreachable collector keeps the window full, so each reconnection of another one needs its own rule for how far to go back |
| A window and a thread for each collector (chosen) | The tested delivery logic is unchanged, and collectors share only counters | 160 MiB at most for each collector, hence the limit of four for each format |
| Send from the audit files | No limit on an outage of a collector | The files have no refusals, and the trail can be disabled |

An encoder owns what differs between the formats: IPFIX's templates, and syslog's framing.

Syslog's fields are `key=value` pairs in the message. Structured data with private fields needs an enterprise number, and the project has none.

## Test

A crash alone does not show that the new primary sends the old one's events, since the old one has usually sent them. So one of the two
rsyslog processes in `EveryCollectorHasEveryRecordAfterACrash` starts only after the crash.
