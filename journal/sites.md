# A takeover between sites

## Problem

With 20 ms between the nodes, a new primary served 106 ms after the old one's crash: the timeout of 22 ms, and eight one-way delays.
Those were the last heartbeat, the suspicion, the candidacy, the vote, the winner's announcement, the session's request, the first batch and its Ack.

## Options

| Option | Gain | Assessment |
| --- | --- | --- |
| The voter requests its session with its vote | 20 ms | Built. The request acknowledges nothing, and the model already lets a voter store the winner's batches at any time |
| Suspect after 4 ms + R/4 instead of R, plus the adaptive gap | 11 ms | Built. Answers arrive in a stream, so R only stood for jitter. Round trips below 5.3 ms keep their timeout |
| Become a candidate without the peer's suspicion | 10 ms | Not built. A candidate freezes its log, so each false suspicion would stall a replica |

The gains are counted from the messages. Together they took the median of five from 106 to 73 ms at `--scale 0.003` on three shared CPUs, and from 103 to at most 78 in the simulator.

The first version had two faults. It took the early batches of a candidate whose incarnation had been replaced since the vote. And the winner's padding now preceded its announcement and was ignored, so a voter
that needed a snapshot waited 100 ms for the next one; `LastNodeCountTest` showed that.

## Priority

Each node announces its own priority. Had each read all three from its file, two files that differ could pass the role back and forth for ever.
A priority breaks only ties in an election, since waiting for a preferred node would lengthen every takeover.
