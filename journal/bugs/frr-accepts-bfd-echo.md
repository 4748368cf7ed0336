# The packaged FRR profile offered BFD's echo function

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** With no fault, a router in `echo-mode` lost its sessions with all nodes about once a second.

**Cause.** FRR offers the echo function by default. An echo has the router's address as its destination, so the workers get it, and the kernel never returns it.

**Fix.** `frr.conf` has `echo receive-interval disabled`. Operators must add that line to their copies.

**Test.** `frr_accepts_bfd_echo`. It needs FRR, so it runs outside CI.

**Cost.** None.
