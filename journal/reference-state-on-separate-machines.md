# The reference state on separate machines

**Question.** On one host, three nodes share CPUs, memory bandwidth and one disk, and the longest waits follow a restart. Which of those waits remain if each node has a machine of its own?
And how long does a restarted node need there, where the network and not loopback carries its snapshot?

The smallest setup that answers it is three machines and a fourth for the generator and the gateway. A table of 20M entries needs about 5 GB, and the tunnel needs several CPUs, so each has 8 vCPUs.

## Method

[Through the tunnel](../bench/tunnel/README.md): `kenmare.toml --duration 190 --workers 2 --headers-only --generator-threads 2`, with `--set workload.` `packets_per_second=250000`, `connections_per_second=10000` and `live_connections=20000000`.
That is the reference's 2M subscribers and 20.7M entries at a twentieth of its rates. The virtual network has a round trip of at least 2 ms and uses the machines' CPUs. At 300,000 packets a second it lost nothing, with a median of 7 ms; no higher rate was tried.

Every 30 s, four times, the primary was stopped by SIGSTOP if the group was protected, killed, and started 1 s after the stop. Two sets of machines, X and Y, ran 756b5d5f and the code of 90fd7cba without the larger default log at the same time, and were exchanged after each run.
The generator and the gateway were always the newer code's. Speeds vary between such machines by up to a factor of two. No run had a violation.

| Nodes | Set | Until protected, s | Download, s | Outages with losses, ms | Longest wait while protected; during a return, ms | Lost outside outages |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | X | 28.2, 12.0, 17.6, 15.4 | 9-25 | 237, 32, 38, 10, 9 | 36; 232 | 961 |
| New | Y | 15.8, 18.0, 15.6, 14.0 | 12-16 | 12, 16, 47, 756, 9, 13 | 80; 148 | 2,720 |
| New | X | No crash: the group was not protected at any of the four instants | | None | 223 in the whole run | 497 |
| 0.5.0 | Y | 29.4 | 19 | 42, 46 | 76; 127 | Under 0.001% |
| 0.5.0 | X | 18.0, 24.0, 13.0 | 11-21 | 18, 11, 12 | 80; 198 | 1,052 |
| New | Y | 40.1, 23.4 | 21, 36 | 171, 362, 82, 617 | 156; 236 | 2,928 |

An earlier run of 0.5.0 on four other machines needed 9.9 to 16.9 s, with outages of 11 to 25 ms and waits of up to 74 and 121 ms. The bench's threshold was 17 to 31 ms in all runs.

## Answer

- **The waits after a restart remain, with another cause.** The download shares a nearly saturated network with the traffic and the log. The p99 of each millisecond's longest wait was 11 to 22 ms while protected, and 45 to 156 ms during a return. Steady packets waited as long as first ones in the run that was examined for that.
- **The download takes nearly all of a return,** at 35 to 135 MB/s. The start took 0.3 s in the log that was read, and the indexes 1.1 to 1.4 s. So the gains on one host do not show here.
- **The new code is no better on this network, and may be worse.** It had four further outages in six returns, each 2 to 11 s after a crash, and 0.5.0 had two in eight. Four streams may take more of a congested link than one. That was not traced, and the new code's returns were all on set Y.
- The groups often reported `the log reaches a too slowly` without any fault, so this rate was probably above what the network carried with margin. A fetch did not slow down for that. It [now does](bugs/fetch-congests-peer-link.md), which was not measured on these machines.
