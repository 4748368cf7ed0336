# A crash loop filled the table with pins

- **Found by** a model, from reading. [Removing the pins' limit](pinned-connection-ends.md) caused it, and no release has it.
- **Symptom.** In the simulator, one replica crashed 28 times at intervals of 3 s, each time after one connection's RST. With a quota of 24 connections or ports, the last 4 connections were refused. Such refusals last for `tcp_established`.
- **Cause.** Each crash pins about 2 s of RSTs, and only a segment of the connection ended such a pin.
- **Fix, in part.** The primary takes a census of the pins. In a table, quota or address that is over 75% full, it ends the oldest pinned connections while they take more than is free. That stops the refusals, but **can end a live connection**, which is a known issue.
- **Test.** `CrashLoopTest.ThePinsDoNotFillTheTable`, `ThePinsDoNotFillTheConnectionQuota`, `ThePinsDoNotFillThePortQuota`, `ThePinsDoNotKeepAllBlocksOfAnAddress` and `ANewPrimaryLimitsThePinsWithoutAFurtherCrash` failed without it.
  `ThePinsOfOneCrashStayInAFullQuota` guards the other side, and `ExpectedFailureItEndsAConnectionWhoseChallengeAckTheFirstCrashLost` shows the rest.
- **Cost.** From level 1, one paced scan of the table for each new primary and after each failure, and one every 6 s while a pin is older than `tcp_transitory`. By the other scan's figures that is 4% of a core for 20M slots; it was not measured. No format changes.

## Options that keep both rules

None was built. Each needs a change of the heartbeat and of the packet path or the steering.

| Option | What it needs |
| --- | --- |
| No pin if the primary was healthy, with `steering = "primary"` | Nothing, but it is wrong: a router can still send a segment to a replica, which passes it |
| A node announces traffic before it passes a TCP segment | An acknowledged announcement that both peers keep, and a wait on the packet path. It does not help with `"spread"`, or if the node becomes the primary |
| Once pins take much room, a node that has crashed gets no read lease unless it is needed | The most promising. The replica computes its lease from any echo, so the primary needs a way to refuse one, and both survivors must know of that. The census must count young pins too, and one subscriber's resets must not be able to keep a node out |

## The limit

| Question | Choice |
| --- | --- |
| The earlier limit of 32 s of RSTs | Rejected. It ends pins that take no room to speak of, and does not protect a subscriber with many resets |
| Which pins count? | Only those older than 1.125 times `tcp_transitory`. A younger row would exist without its pin. So the census also runs long after the last crash, and when the load rises |
| A quota or table that is full anyway | Half of no room is none, so one crash would end connections. The latest 13 s of a resource's pins stay, and so do pins up to 1/32 of its limit |
| An address's blocks | A row counts as its share of its block's bound ports |
| Unpin the row, and let the sweeper end it | Tried first, and the crash loop's tests still failed. A loop keeps up to 64 windows, so the next scan pins the row again. The census ends the row itself |

The census is periodic, so a resource that the pins fill within 6 s can refuse connections until the next one.

## A dropped challenge ACK

The pins of a node that was paused, stalled or lossy end with its reports, which cover what it emitted and not what it dropped. That is fixable in principle: the node could report the TCP segments that it drops, or keep the pins of a period in which it dropped any.
So it is a known issue and no limit. `StaleRowTest.ExpectedFailureAChallengeAckThatAStalledWorkerDropsEndsAConnectionWhileRoomIsShort` shows it.
