# The reference state on separate machines

**Question.** On one host, three nodes share CPUs, memory bandwidth and one disk, and the longest waits follow a restart. Which of those waits remain if each node has a machine of its own?
And how long does a restarted node need there, where the network and not loopback carries its snapshot?

The smallest setup that answers it is three machines and a fourth for the generator and the gateway. A table of 20M entries needs about 5 GB, and the tunnel needs several CPUs, so each has 8 vCPUs.
