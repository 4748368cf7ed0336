# The DPDK port disagreed with the source of three NIC drivers

- **Found by** reading (models): L1 to L8 in `open-specs`, and R3 of the design review. **No NIC has run the old code or the new.**
- Each was checked against the tag v22.11 of DPDK. The tests are `DeviceSetTest`'s in `tests/dpdk/nic_driver_test.cpp`, where the linker puts a model of the driver in front of the ring driver. Each failed before its fix.

| Case | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| R3, L8 | Once a NIC accepted the flow rules, nothing emptied the ring of a full or stalled worker. The rules miss neighbor discovery, IP probes and tagged frames, which were lost with the traffic | With TAP interfaces the rings are always emptied. The rules only spare some frames the workers' rings | `ControlFramesThatTheFlowRulesMissPassAFullWorkerAndAStalledOne` |
| L1 | i40e takes `eth / ipv4` for the packet type without TCP or UDP, so it accepted rules that missed BGP and BFD | Rules that end in `tcp` and `udp` too. A driver may refuse those | `BgpAndBfdHaveFlowRulesOfTheirOwn` |
| L2 | ixgbe's default `rx_drop_en` is 0, so one full ring stops all queues | It is set | `EveryReceiveRingDropsItsOwnOverflow` |
| L3 | Clearing `ol_flags` lost `RTE_MBUF_F_EXTERNAL`, so mlx5's buffers leaked with `mprq_en=1` | The flags of ownership stay | `AnExternalBufferReturnsToItsDriverAfterTheTransmit` |
| L4 | Without the link interrupt, `rte_eth_link_get_nowait` calls the driver, on the thread that carries BFD | The interrupt is enabled where the device offers it, as testpmd does | `ADeviceReportsItsLinkByInterruptIfItCan` |
| L5 | The unit hid `/dev/infiniband`, which mlx5 opens | `vfio.conf` allows it | None: there is no such device here |
| L6 | From eight queues on, mlx5 copies short frames into the descriptor, where the erasure of a late frame does not reach | Such frames carry mlx5's flag against inlining, which is registered before the start | `AFrameThatMayHaveToBeErasedIsNotCopiedIntoItsDescriptor` |
| L7 | With 3, 7 or 15 workers, mlx5's table has 4, 8 or 16 entries, and worker 0 got two | A table of 512 entries, which that driver accepts | `ASmallHashTableIsEnlargedSoThatTheQueuesGetEqualShares` |

**Cost.** On a NIC with flow rules, an overloaded worker now drops its excess itself, as it did without rules. For L6 the other choice was the device argument `txqs_min_inline`, which must be given before the driver is known, and would also slow frames that carry a token.
