# A change of the largest policy deposed each primary that tried it

- **Found by** a model, area: core (`largest_policy_change_never_ends`).
- **Symptom.** With a file of 17 MB, within the manual's bounds, `mapping add` did not return in 30 s, and the epoch rose by 63 to 80. On links of 1 Gbit/s, 65,000 static mappings cost 13 to 20 epochs for each change.
- **Cause.** [The earlier fix](many-mappings-make-changes-depose-primary.md) left the link thread to copy, check and encrypt the batch, for 26 to 41 ms. On a real link the heartbeats then also queue behind it.
  The commit timeout allowed for its transit, but the election timeout did not.
- **Fix.** The primary sets a heartbeat flag before it seals a policy batch of 128 KiB or more, and waits until one replica has echoed that, since an election needs both. While the flag is set, the replicas add 200 ms to the election timeout,
  and a delay causes no handover. The batch is also built in the log itself, instead of in a copy.
- **Options.** Staging the whole encoding like the rules would keep the link thread responsive, but only from format level 1. The flag needs no level: 0.5.0 ignores it.
- **Test.** `LargePolicyTest`. Its stall causes an election with a small policy, and none with a large one.
- **Result.** On a host with a load average of 180, the script's command ended after 2.1 s, and the epoch rose by 2. With 65,000 mappings at 400 Mbit/s, the epoch rose by 25 and 45 in five changes before, by 9 and 6 after, and by 6 with a small policy.
  With `lease_ms = 15`, which hides that host's false alarms, 6 of 20 changes caused an election before, and none after.
- **Cost.** Such a change pauses the workers for one or two more heartbeats. If the primary crashes while that batch is in transit, the takeover is 200 ms later. Packets that need the primary still wait for the transit, and so does each node's read barrier.
