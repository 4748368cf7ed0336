# AF_XDP against kernel NAT on veth

`journal/figures-0.2.0.md` has the final figures, from an idle 8-core VM at 686b1d3. The runs below were on a VM that other builds
were using. A repeat at 8979bff met a VM whose host took half of its CPU time: the kernel had 0.23-0.24 Mpps from one sender
and 5.4-6.8 Gbit/s on four streams, and ftnat 0.39-0.40 Mpps and 2.2-2.3 Gbit/s.

## Generator

The first generator was `iperf3 --udp --length 18`. It gave 0.08-0.10 Mpps (kernel) and 0.16 (ftnat) from one sender, which
measured iperf3's system calls. With four clients, one once hung for 20 s, probably because its single set-up datagram was
lost in a queue that the others had filled. It was replaced by `UDP_SEGMENT` senders and the receiver's interface counter.

## The two gaps

| Step | Ping (us) | 4 TCP streams (Gbit/s) |
| --- | --- | --- |
| Kernel | 17-41 | 5.0-6.7 |
| ftnat, `output_commit = "all"` | 226, 278, 276 | 3.0, 2.8, 3.1 |
| `"dependency"` alone | 194, 85; later 303, 288, 321 under more load | 2.9, 4.2; later 2.3, 1.9, 2.6 |
| `"dependency"` and `busy_poll_us = 10000` | 39, 32, 82 | 1.9, 2.2, 2.6 |
| `"dependency"` and RPS on the switch's ports | 307, 246, 294 | 7.6, 4.0, 4.3 |
| Kernel and RPS | 166, 131, 139 | 6.7, 4.9, 6.7 |

**Latency.** The first guess was the two commits in each round trip, but removing them gained no more than the noise. The
cost is waking a sleeping worker, twice: pings 2 ms apart arrive after the 200 us of polling. The kernel pays the same once
RPS makes it wake other cores. The default stays short, because an idle node must not burn its cores.

**Four TCP streams.** In a profile of the primary, 80% is under `sendto`, and 69% is the softirq inside it: the bridge, the
receiver's TCP stack, and the ACK's way back through XDP. `xsk_generic_xmit` itself has 1.1% and the system call entry 0.7%, so larger
transmit batches cannot gain. The NAT's largest function has 1.7%. Four streams also hash unevenly onto four queues (workers at
99%, 54% and 1%), whereas the kernel runs each on its sender's core. RPS removes the first cause and doubles the median.
Nothing in the port's code was changed for either gap: a NIC does not run the receiver's stack on the sender's core.

Not measured: zero-copy, and any physical NIC.
