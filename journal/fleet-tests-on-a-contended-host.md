# The fleet's system tests failed on a contended host

[A later design](checks-that-can-fail.md) deleted the deductions that this entry describes.

**Found by** CI, where one test of `System.Fleet_changes` failed while the hypervisor withheld half of the CPU time. Its output was not kept. A fixer (a model) then ran two fleets at once on three CPUs,
of which the hypervisor withheld up to 58% and a real-time process took up to 45%. Every failure was a wrong assumption of a test. None was a bug of the fleet.

## The shared fixture

| Assumption | How it failed | Replacement |
| --- | --- | --- |
| `port_block_quarantine` becomes 0 before any block is free | DNS and closed TCP connections end after 10 s. After a slower start, a block had a quarantine of 120 s, and its address did not drain within 30 s. A pause of 14 s repeats that | The setting is 0 from the start |
| etcd answers within 667 ms, a third of `machine_timeout_s = 2`, the smallest value | `apply` and `status` failed with "etcd is unavailable", also on a tmpfs | 6 s; the default is 10. The tests that depended on an expiry now wait for it |
| Syncs are fast while six nodes write 52 MB each to the same disk | Presumed from etcd's slow requests; not measured apart | The fleet is in `/dev/shm`, if that has space. No test loses power |
| SIGSTOP takes effect at once | From reading: a copy of the process's files could overlap its writes | `suspend_process` waits for each thread |

## Single tests

In that setting a quarter of the status samples of an idle fleet were `degraded`, and a primary changed every 15 to 20 s, also with `lease_ms = 2000`. So `lease_ms` stays 300.
"Measured waits" are at least 10 ms of waits for a CPU in the 1.5 s before the event, as in [the other system tests](loosened-checks.md). They excuse no loss.
"Stalls" are the time that single waits of 45 ms or more cover. An independent reviewer (a model) rejected a first version, in which the sum of all waits excused losses and delays.

| Test | Assumption | Replacement |
| --- | --- | --- |
| `fleet_keeps_every_connection` | The lost primary dials its peers | Node c dials none, so only the other two need a refusal in a peer's log |
| | No election while the old member returns | The first one needs 200 ms of stalls within 1.5 s, the tunnel's silence timeout |
| | Only the two crashes lose packets, and both do | Stalls are deducted from `loss_ms`, and must cover a lag of the generator, which may be 1 s at most. An outage during the drain needs those 200 ms. Losses outside outages are bounded by the packets of such stalls and by 1%, plus the first packets of any stall. A crash without an outage needs measured waits. No violation is excused |
| | The fleet starts and warms up in 20 s | The warm-up alone has 30 s |
| `a_machine_from_another_fleet` | The CPUs carry two fleets. Beside a third, moves were cancelled for 60 s | The first fleet, which only supplies two files, stops before the second starts |
| `a_shard_grows_its_table` | No loss but the restart's | The same bounds on losses and lag |
| That, and `turn_encryption_on` | The shard is still protected at `apply --restart` | A refusal needs measured waits, and must not be for a missing answer. The command is then repeated |
| `an_address_moves_only_after` | A shard has no second reason | It waits for the exact reason. `apply` must list it among the shard's |
| `a_removed_shard_keeps_its_addresses` | Two commands outlast the leases | It waits until both machines are lost, and checks a third command |
| `keys_written_by_a_release_open`, `apply_with_wait_fails`, `authenticates_to_etcd_again` | A timeout of 2 s | They follow the fixture's |
| `a_former_primary_keeps_its_routes`, `without_etcd_and_free_space` | A switchover is accepted, and lasts | It is requested until it has had its effect, and only an election's refusals are accepted. The isolated agent starts after `apply` |
| The first of those | The node keeps forwarding (from reading) | The stalls of the last 1.5 s count toward the delay of 0.5 s |
| `without_a_working_disk` | The primary stays | A missing announcement needs a later epoch |
| `a_new_primary_refuses_the_file` | The primary stays | Requests follow `needs_primary` |
| `apply_trusts_neither` | The stopped agent's node stays the primary | All agents are stopped for the second half |
| Several | One status sample names a primary, or the members stay after etcd is emptied | They read a balanced status |

**Limit.** On a heavily contended host the stalls cover much of the time: 14 to 28% with one fleet on three CPUs, and 91% with two and the real-time process. The checks that deduct them then catch less, and those of violations, addresses and replies are unchanged.

## A table's growth on a starved CPU

`test_a_shard_grows_its_table_and_keeps_its_connections` once exceeded its `apply --wait 80` at a load average of 280 to 575, and otherwise takes 8 s. With the whole fleet on one CPU of a host at 170 to 240, it did not fail, but took 62 to 97 s.
In a traced run the command took 44 s. Each restart cost 4 to 6 s, and before each the shard was protected and waited for 5 to 8 s. By the code, that wait is about five exchanges with etcd in turn: the report, the controller's end
of the previous choice, its next choice, and the agent's read. No step was stuck, so the likely cause of the timeout is the same starvation. The timeout is unchanged.
