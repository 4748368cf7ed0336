# The survivors outrank a silent node

Behind BGP routers a crash cost about 290 ms, against 4 ms on a segment: the routers kept the dead node's routes until BFD expired. The group itself knows after about 3 ms.

## Options

| Option | Longest gap after a crash | Cost |
| --- | --- | --- |
| BFD alone | 229-314 ms in 12 crashes | |
| The survivors announce MED 5 at the first suspicion (prototype) | 4.3-7.6 ms in 6 crashes | 4 announcements in 10 idle seconds, and 8 changes on a router |
| The same after 5 ms of suspicion (prototype) | 8.0-11.7 ms in 12 crashes | None in 10 idle seconds. A cut between two nodes gave one node all traffic for 385 ms |
| The same with `lease_ms = 200`, the lab's old setting | 206-415 ms | So the lab now has the default timeout |
| With 5 ms, and the third node follows (chosen) | Medians of 9.6-10.5 ms, at worst 14.2, in 60 crashes | One byte of the heartbeat. A cut gives one node all traffic for at most 0.9 ms |
| Keep MED 5 for as long as the peer is silent | Not built | It would also cover routes that never lapse, but after a lasting cut no node could be outranked again |

[Performance](figures-before-0.5.0.md#routed-takeover) has every run.

## The rule

`MetricPolicy` has all of a node's metrics, without I/O or a clock. `MetricPolicyTest` runs three of them against each other, also through 20,000 random cuts, and `RoutedMetricTest` runs them on the simulated group.

- Only a node that suspects a peer itself says so in its heartbeats. If a follower did too, two nodes would keep each other at MED 5.
- The outranked node does not follow. After a pause it reads old heartbeats, and would change its MED twice for nothing.
- A follower goes on following a node that it suspects, since that node's routes at MED 5 stay too.
- The 750 ms count from the last heartbeat in which the peer was not withdrawn, so a clean stop changes no other node's MED. The prototype had 500 ms, which left the routers only 70 ms after the fence of a paused node.

## Where the milliseconds go

Route events after a SIGSTOP, with 5 ms of suspicion, on four shared vCPUs:

| Step | One prefix | 1,000 prefixes, before the changes below |
| --- | --- | --- |
| A survivor has written its first route | 7.5-8.1 ms, and up to 11 while the host was busy | The same |
| It has written its last | 0.2 ms later | 80 ms later |
| A router has applied the last | 0.6-0.9 ms after the first route | After 130-150 ms |

So with one prefix nearly all of the gap is deliberate waiting, and only a shorter suspicion helps. It is now 4 ms: a silence of about 6 ms, against the longest stall of 5.2 ms in ten quiet minutes.
Asking the third node would not allow less, since both survivors see a stalled node as they see a crashed one.

With 1,000 prefixes each survivor made 3,000 netlink calls, under the lock that the routers of the test need too. These changes were not timed apart:

| Waste | Change |
| --- | --- |
| A send and two receive calls for each route | `RouteWriter` sends 64 routes in a call, and the kernel answers only failures |
| Deleting the routes at MED 10, and adding them again 750 ms later | They stay, since the daemon announces only the lowest metric |
| The repair pass over 1,024 routes after each change | Only once a second, and never before a survivor's routes |
| Each route woke both `KernelRoutes` threads, which took 21 ms of CPU time each | A socket filter drops the notifications of the node's own writer |

What remains is a BIRD router's 50-58 ms of CPU time: it rewrites each prefix in the kernel once for each survivor. A prefix has moved after its first rewrite, so the survivors now write from opposite ends.
Each then has half of the prefixes alone until the other's updates arrive. On four busy vCPUs the median gap was 154 ms before all of these changes (4 crashes), and 88 ms after (6 crashes).

## Misses

- **BIRD met the target only on an otherwise idle machine.** With 5 ms of suspicion, three runs had 9.6 to 10.5. With 4 ms, two had 10.4 and 10.5, but they shared the machine with four other groups, and idle nodes now sleep.
  In the same run a pause took 9.0 ms, as it did before, so the adaptive election timeout was probably 1 ms higher. The wait now shrinks to 3 ms as that timeout rises.
  One run of that, alone on the machine, had a median of 8.7 and a worst of 12.4. How much of the gain is the change's is unknown.
- **That run changed MEDs without a fault,** four times in 75 s, after stalls of up to 9.8 ms that the old wait would not have covered either. With the shorter wait, [ten quiet minutes](full-check-of-0.5.0.md) later changed none.
- **FRR takes 62 ms.** `zebra work-queue 0` removed zebra's hold time: 74-114 ms before and 62-65 ms after, in four crashes each on a busy host. The rest is `process_queue->spec.hold = 50`, a constant in bgpd.
  A node could start that timer early with a dummy route at each suspicion, which would gain 4 ms; that was not built. Of 40 crashes, three took 101, 188 and 512 ms, for unknown reasons.
- **1,000 prefixes take 54 ms,** down from 225. A longer prefix outranks any MED, so no aggregate can stand for them, and a router rewrites each. All namespaces of the test share the kernel's routing lock, which separate machines do not.
