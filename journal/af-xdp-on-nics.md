# AF_XDP on NICs

The XDP port had run only in copy mode, on veth and virtio-net. A review against the kernel's documentation (`Documentation/networking/af_xdp.rst`) and `net/xdp/xsk.c` found six gaps for a NIC in zero-copy mode.
No such NIC was available, so each remedy that changes behavior is a key that is off by default.

| Gap | Remedy | Evidence |
| --- | --- | --- |
| Softirqs can starve a worker or the link thread | `busy_poll_budget`, and advice on interrupts | None for the gain. See below |
| The kernel's frames need a worker's buffers | `control_queue` | On a veth, that queue has no socket. The check of the RSS table has never met a table |
| Rings of at most 4,096 frames, 0.8 ms at 5 Mpps | `receive_ring_size` | A burst of 6,000 frames loses none with 8,192 |
| At MTU 9000 the port falls back to generic XDP | `multi_buffer` | On a veth the program stays in the driver, and real clients learn the NAT's MTU |
| The fallback to copy mode is only logged | `require_zero_copy` | On a veth the start fails with that key's name |
| One store to the transmit ring's producer for each frame | One for each burst | Not measured: copy mode hides it behind a system call |

## Choices

- **No rules on the NIC.** ftnat could install the control queue's rules through ethtool's interface. They would outlive the process, drivers accept different ones, and none of that could be tested.
- **The default rings stay.** On a veth, a longer ring only adds delay in an overload.
- **Multi-buffer joins a frame in user space.** The NAT needs a frame in one buffer, and its MTU is at most 3,818, so the worker copies what fits into the first buffer and frees the rest.
  Trimming in the XDP program would need a helper that Linux 5.14 lacks, and would not help where a driver's buffers are shorter than the NAT's MTU.
  A veth fills the first buffer, so the tests reach the freeing of the others, but no copy.
- **Multi-buffer is not automatic.** The program is attached before a socket is bound, and only the bind shows whether the kernel has `XDP_USE_SG`.

## What failed

The first test of busy polling deferred a veth's interrupts for 1,000 s, and expected the worker's calls to receive frames anyway. They received none: `SO_INCOMING_NAPI_ID` was 0. Recent kernels take the ID from the
queue at the bind, and a veth does not link its NAPI instances to its queues. So the test shows only that the options are accepted and frames pass.
