# A gateway that lacked CPU time impaired every node's tunnel

**Found by** the project's runs of ten minutes without a fault.

**Symptom.** The first runs, all three at once beside other tests on four vCPUs, lost 126 packets on the tunnel, 5 on a segment and 12,398 routed, of about 950,000 each. In a repetition that kept its logs,
link threads were delayed for up to 500 ms, and the routers' sessions with each other ended too.

They were repeated with `FullSizeTraffic` on a host with a load average of 30 to 145, since no quiet one was available. The table has the packets of 1,440,000 that were lost or over 250 ms late.

| Build and CPUs | Segment | Routed | Tunnel | The tunnel group's last epoch |
| --- | --- | --- | --- | --- |
| 9aa123f, four shared CPUs for each port | 0 | 0 | 10,019 | 15 |
| 9aa123f, all three on four | 0 | 0 | 9,117 | 19 |
| b039deb, all three on four | 0 | 0 | 22,800 | 34 |

No segment or routed node was ever impaired. The tunnel's nodes all reported `the tunnel delays packets` again and again, and handed over each time.

**Cause.** In a later sample the gateway's thread waited for a CPU four times as long as it ran. If it falls behind without a pause of 50 ms or a full socket, the probes wait in its socket, and count as the path's delay.

**Fix.** Each 50 ms in which a gateway's data socket is never drained counts as a host fault, like its drops, so the pending probes do not count.

**Tests.** `DataSocketTest`. With the gateway stopped for 4 ms of every 4.3, in five periods of 2 s, the nodes logged ten impairments and five new epochs before, and none now. As many packets are late as before, since the gateway is too slow.
Later, two runs of ten minutes on the tunnel had no lost or late packet, no election and no unprotected sample: with one gateway at 766e1b08, and with two at 6296f659. Each had four shared CPUs, at load averages of 66 to 281.

**Cost and limits.** A throttled link goes unnoticed while a socket's backlog lasts. The slow gateway [now reports itself](slow-gateway-is-protected.md).
