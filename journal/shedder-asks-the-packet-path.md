# The shedder asks the packet path

## Problem

Five floods from one source cost other subscribers 38 to 97% of their new connections, or half of their ESP packets. Each time, the shedder's own classifier disagreed with the packet path:

| The shedder assumed | The packet path |
| --- | --- |
| An inside packet from no subscriber's address is dropped at once | Sends its ICMP errors and first fragments to the primary |
| A flow is held under the hash of its connection's key | Holds an IPv6 flow under a hash of its address |
| GRE and ESP have no connection, and they and all later fragments are held | Passes them at once |
| Only the hold queue stops reception | Also stops for frames that wait for their counts |

## Options

| Option | Verdict |
| --- | --- |
| Correct each assumption | The next feature would miss the copy again |
| Charge each frame when it is really held | Not built. A source that is dropped would leave the samples, so it would pass again after each decay |
| Run the general path's own verdict on each sample, before any drop | Chosen: `BurstProcessor::predict_frame` shares `judge_arrival` with the packet path, and reads the real hold queue |

The verdict runs only on samples, and on packets of heavy sources while the hold queue is the limit. When the worker's time is the limit, a drop still costs a parse and a hash.

## Choices

- An inside ICMP error is charged to its sender, not to the subscriber that it quotes. A host can forge the quote, and so spread its load or frame a neighbor.
- A remote host is a source for a connection only if it opened that. A look-up confirms it, so a flood with a server's address spares the server's clients.
- Count waits cost a heavy flow packets only if the congestion lasts and the port has been a quarter full. With `"all"` every packet waits, so two slow commits would otherwise look like a flood.
  They never cause refusals of new connections, which a switchover would trigger.
- Disk waits need no sign of their own, since one subscriber gets at most three quarters of them.
- A scan fills the barrier waits at half of the hold queue, below the shedder's 5/8. So 7/8 of those is a sign too, and costs only heavy inbound packets without a connection.

## Tests

With the simulated port of `tests/datapath/load_shedding_test.cpp`, the others' packets that pass:

| Flood | Before | After |
| --- | --- | --- |
| A router's ICMP errors | 46 of 1,015 new connections | All |
| First fragments from no subscriber's address | 46 of 1,015 | All |
| An IPv6 flow with a few fragments | 522 of 960 | All |
| A host on connections that it opened | 2 of 1,055 | All |
| One flow, with `"all"` | 364 of 612 | All |
| One flow, beside ESP tunnels | 27,150 of 53,907 steady packets | All |

On three real nodes, the host had a load average of 60 to 130 on 32 cores, so the controls lost packets too. The others' lost new connections, in single runs:

| Flood | 0.5.0, on a quieter host | After | Its control |
| --- | --- | --- | --- |
| A host on connections that it opened | 97% | 17.1%, which failed the script; 0.6% at half of that load average | 8.2%; 1.0% |
| A router's ICMP errors | 86 to 96% | 0.0% | 0.1% |
| An IPv6 flow with a few fragments | 38 to 77% | 3.9% | 2.1% |
| One flow, with `"all"` | 44% | 3.3% | 0.0% |

Steady packets were lost at the same rates, as they are in a full port. Beside a fragment flood, ESP and UDP lost 30,529 and 30,451 of 336,625 packets each.
So the bound of 2% is not shown on real nodes yet.
