# The traffic generator and checker

The bench must offer 50 Mpps over 8 million connections and check every frame, on the same 32 virtual CPUs as the three
nodes. All figures are from a 32-core AMD EPYC virtual machine that was running other work, so single runs vary by 20%
or more. Most are one or two runs of 2 to 6 s.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Who owns a connection | The subscriber's thread, with a channel to every queue | A thread for each queue: the two directions hash to different queues, so connections would be shared |
| Where the tag goes | The source MAC address, repeated in the payload | The payload alone: a SYN, an ICMP error and a malformed packet have none |
| How a frame is judged | Build the expected frame and compare bytes | Checking field by field, which misses the fields that nobody thought of |
| Payload | A constant byte that is never rewritten, read on every check | Checking a buffer only now and then. It would find a lasting change too, but not on every packet |
| P3 | A shared table, used when a connection opens or ends | Sorting a log of bindings at the end: 4 GB for a soak run |
| Retries | Driven by the loss timeout | A timer for every handshake packet |
| Outages | Afterwards, from 1 ms bins by scheduled time | Online, which needs the fault's time in advance |

Only the chosen side of these was built.

## Speed

| Change | Before | After | Measured with |
| --- | --- | --- | --- |
| First version | | 3.6-4.2 Mpps a thread | `generator_benchmark`, 3 threads, uniform flows |
| Batched lookahead and a prefetch of the payload | 3.2-4.6 | 4.7-5.0 | The same, alternated twice |
| No `std::optional<RingDescriptor>` in the node's receive loop, with bursts of 256 in place of 64 | 27-28 Mpps | 39 Mpps or more | One stateless worker, 12 threads |
| AVX-512 payload check, inline header comparison, tight prefetch loop, more exact Zipf ranks | 38-50 Mpps | 43-54 Mpps | 8 threads, alternated twice. The ranges overlap |

GCC passed the optional through the stack, and the failed store forwarding was half of the worker's samples.

### The generator looked like the limit, and was not

With 4 real workers and 16 generator threads, 36 Mpps offered gave 29 Mpps, a 20 ms backlog in the generator, and workers
that were partly idle. The profile showed the generator spinning on a full ring. One worker was saturated and had taken
all the buffers, so the others starved. It had two causes.

1. The virtual CPUs are hardware threads that the host moves around. A loop of additions ran at 110 units alone and at 55
   on about a quarter of the CPUs when all 32 were busy. With the other CPUs executing PAUSE, none fell to 55. So the
   generator now pauses when it is idle or blocked, and sends bursts at high rates. With that, 11 threads held 36 Mpps for
   most of a run while 16 did not.
2. A backlogged worker cycles through up to 315 MB of buffers, misses the cache on every frame and stays backlogged. At 46
   Mpps offered, a ring of 196,608 buffers delivered 29 and 31 Mpps, and one of 16,384 delivered 31 and 44. A small ring
   cannot absorb a stall, so the generator keeps up to 15 ms of backlog itself and only then uses the whole ring.

The first version of the second change let each young packet wait by itself. Handshake packets then filled the stage behind
a deep ring and blocked the data packets, and the generator fell 1.3 s behind. The whole stage now waits or does not.

Two guesses were wrong. Payload reads were not the cause: `--headers-only` gave 31 Mpps against 29. And a deep queue does
not slow the generator: with a worker that sleeps 1 ms, a thread still did 5 Mpps.

After these changes, in single runs of 4 s with `standby = "hot"` and `output_commit = "dependency"`: `uniform.toml` with 4
workers and 11 threads lost nothing at 40 Mpps, and `kenmare.toml` with 8 workers and 14 threads lost nothing at 50 Mpps.
At 56 Mpps with 16 threads it lost 0.04%.

## False alarms that were found

| Symptom | Cause |
| --- | --- |
| Broken hairpins at the final probe | A keepalive in flight looked like an unanswered probe. Probes now have their own bits |
| Double-bound ports after a crash | A retried handshake left its binding in force for `tcp_transitory`, though the connection then closed |
| Outages one round trip too long | The answer to a hole punch that the outage had lost was filtered later, and counted as a loss |
| Lost packets at a quota | A retry after its entry had timed out is a first packet again |
| Broken connections on a lossy network | Four answers were lost by chance |

83 random workloads against the real nodes, each with a fault, with quotas, small pools, timeouts from 1 s and all
filtering modes, gave no violation and no loss outside an outage. One of them showed the hole-punch error.

## Retries at a full queue

A fault suite at the reference load failed with "the generator fell 843 ms behind", in the 3.7 s outage of a double failure.
The first guess was page faults, since a node was starting at the time. But the lag ended when the dead node's ring was read
again. Retries are staged with the current time, so each waited its full 20 ms for room, and together they filled the stage.
A test with a stalled NAT gave a lag of 2.4 s. A generator that is over 40 ms late now lets no packet wait, which can only add
to the losses that it reports.

## Connection storms

`generator_benchmark --workers 2 --threads 2 --live-connections 2000000 --prefill 0 --connection-rate 40000 --burst-rate RATE 1`, on a busy Xeon, single runs.

| Change | Connections a second, for each thread |
| --- | --- |
| Before | 0.42-0.53M, with over 1M packets lost |
| A poll collects up to 1,024 completions; the burst's subscribers and the due answers are prefetched in batches; opening connections are on huge pages | 0.73M, no loss |
| A TCP or UDP header is computed and compared in registers. 20M random frames equalled those of the old builder | 0.87M |

A packet took about 1,450 instructions before the last change, and no function has over a tenth of them now.

- **"The losses are the stateless workers'."** A thread that was late sent up to 450 packets between two polls and collected 128 from each queue. With two workers it filled the ring with its own completions.
- **"The AMD machine is as fast."** With 2.4 Mpps planned for each thread, six threads fell 2.4 s behind in `connection-storm.toml`. They carry about 1.6 Mpps there, so the plan assumes 1.5.
- **"A late thread should use the whole ring."** At 44 Mpps offered, 17 threads delivered 19.8 and stayed 3.9 s late, with 41% of their time in the payload check. That check was SSE2 on a processor without AVX-512, and read
  its buffers from memory. It now has an AVX2 form, and a thread makes up its own delay with as few buffers as it otherwise uses. Only a queue that is really full loses a packet, as before.

The ring's limit of 196,608 buffers held 40 ms only up to 5 Mpps, and 8 ms in a storm of 5M connections a second. It is now 786,432.
