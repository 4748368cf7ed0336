# K69 again: a severe throttle with a deep queue

**Found by** the `ip_throttled` cases of `measure_link_faults.py`: HTB passes 2 Mbit/s of IPv4 toward a node whose load is 14.

**Symptom.** Seven of the ten cases fail. On a segment, packets are lost or late for the whole measured 2.5 s, at b039deb too. One tunnel case took 1.9 s. With cold standbys,
a routed node's status did not name a delay. The table's other 100 cases passed in both of their runs.

**Cause.** Not established. In one segment's log the throttled node was impaired, but so was a healthy one, and two impaired nodes keep their traffic. One guess: on a veth, frames in the
switch's queue still count toward their sender's socket buffer, so the healthy nodes' probes to each other fail too.

**Fix.** None; the bug is open.

## Runs without a fault

Ten minutes without a loss on each port are not shown. All three ran at once, beside other tests, on four vCPUs of a contended host. They lost 126 packets on the tunnel, 5 on a segment and 12,398 routed, of about
950,000 each. Four more minutes lost 1, 602 and 13,671; in those, link threads were delayed for up to about 500 ms, which ends a routed node's sessions. Only the routed nodes logged an impairment. A quiet host has to repeat this.
