# A fence for each node: tokens

## Problem

The fence of 0.2.0 dropped frames of an old epoch ([xdp-fence.md](xdp-fence.md)). Now a deposed primary keeps forwarding, so an epoch says nothing about a frame. The fence
must instead stop a worker that was paused between its lease check and its transmit for longer than the read lease, R.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Block a node whose heartbeats stopped for R | One worker can be paused while the link thread runs. After a pause of the whole process, the first heartbeat races with the stale frames |
| Heartbeats from each worker, and a handshake to unblock | State for each worker in a switch's BPF program, and it must know when the transmit rings are empty |
| **Each frame carries the far end's time from before the lease check** | Chosen. One comparison, and no state. A restarted gateway needs no quorum of reports, so `GatewayControl` and the confirmation across its threads are gone |

## Where the token comes from

| Port | Token | Why |
| --- | --- | --- |
| Ring | The host's clock, in the descriptor's 26 bits | A clock that the network end publishes would stop with it, and fence healthy nodes. A publication is now a plain store, not a compare-and-swap |
| Tunnel | The local time, converted at the transmit to a lower bound of that gateway's clock | One token must serve three gateways. The bound loses 3% of the time since its sample, so a delayed datagram cannot lower it and drift cannot raise it. The gateway passes the token on to its own port |
| Segment | The switch's time in the filter's last reply | `bpf_ktime_get_ns` can be slewed by more than 3%, so nothing is extrapolated |

An Ethernet frame has no spare field but its source address. A token there would add 60 addresses a second for each node to the switch's table, so the filter clears
it in the frames that it passes. Without the filter a node uses its own address.

The tunnel's clock sample must be dated after the datagram was read. Dated before, a pause between the two would put the bound ahead of the gateway's clock, and pass stale frames.

## Checked

`tests/real_clients/test_fencing.py` stops a primary inside `transmit()` for longer than R, once in each direction. The packet arrives with no fence, and not behind the filter or a gateway.
