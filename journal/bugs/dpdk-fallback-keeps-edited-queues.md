# A DPDK node that fell back to its previous configuration kept the edited file's devices

- **Found by** an independent tester (a model), area: network (`dpdk_fallback_keeps_edited_queues`).
- **Symptom.** After a crash, with an edited `worker_count` or `datapath.dpdk.mtu` in the file, a queue was never polled while the group was `protected`, or the node ended at each start.
- **Cause.** DPDK starts once in a process, and the fallback stayed in that process.
- **Fix.** If the two configurations differ for DPDK, `ftnat run` executes `ftnat-dpdk` again. Two hidden flags carry the fallback's state.
- **Test.** `DpdkFallbackTest.OtherDevicesOrQueuesNeedANewProcessThatUsesTheCopy`. Only the tester's script covers the `exec` itself.
- **Cost.** Such a fallback starts DPDK a second time.
