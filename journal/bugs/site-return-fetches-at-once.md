# All members of a returning machine fetched at once (K34)

- **Found by** a model, in a run on 48 machines ([fleet-in-three-sites](../fleet-in-three-sites.md)).
- **Symptom.** About 2 s after a site's return, 37 further outages of up to 125 ms.
- **Likely cause.** Each fetch took `transfer_rate_mbit`, so a machine with three members offered 6 Gbit/s to a link of 2 to 4.
- **Fix.** A fleet's machine fetches one whole state at a time, and sends one at a time. The lock is an abstract socket, so it needs no disk and no agent, and ends with its process.
  A transfer does not wait if its shard commits nothing, or behind a paused or slow one. Extra streams share one transfer's rate.
- **Rejected.** Dividing the rate by the number of members slows a single restart. Dividing it among running transfers makes each last longer, so more of them outlast their logs, and a receiver cannot tell a sender of 0.5.0 its share.
- **Tests.** `Locks/BusyMachineTest.*`, `TransferBudgetTest.*`, `SocketLockTest.*`, and `test_a_restarted_member_requests_its_machines_turn_to_fetch`.
  In a local fleet, a member waited for 7 s behind each of the two locks, and was protected 0.05 s after its release.
- **Not verified.** The run on 48 machines was not repeated. Audit records and a cold standby's increments have no budget, nor has a link that several machines share.
- **Cost.** A machine's last member is unprotected until all of its members have fetched.
