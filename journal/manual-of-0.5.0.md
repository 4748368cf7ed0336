# The manual of 0.5.0, and trying its procedures

## Length

The pages for operators had 28,000 words by `wc`, without the internals and the performance page. They mixed procedures with edge cases, and with constants that nobody sets.

| Option | Verdict |
| --- | --- |
| Compress the sentences | Rejected. That had made the manual of 0.4.0 unreadable |
| Move the tables of keys, metrics and drop reasons to the internals | Rejected. It would meet the target of 18,000 words, but operators need those tables |
| Move the edge cases and the exact rules to the internals, and state each fact once | Chosen. It leaves about 20,400 words by `wc`, or 17,800 without the tables' markup. The performance page adds 1,900 or 1,500, so the target is **missed** |

A script compared the identifiers and numbers of the old and the new pages, to find facts that the move had lost. The changelog went from 10,200 to 3,300 words. Its list of fixes for 0.4.0 had hidden about fifteen upgrade steps, which now have a table.

## The procedures

The trials ran on a busy machine, so their times are no measurements.

| Procedure | Shown by | Result |
| --- | --- | --- |
| Sizing | A trial with the page's example: 2M inside addresses, 26M entries and 2,208 external addresses | Each node took 4.41 GB, and the page says 4.5. A copy of `workloads/kenmare.toml` with other figures ran and passed. The disk sizes were not tried |
| A customer's complaint, a capture, an attacked address | `tests/real_clients/test_diagnostics.py` | It uses `reject` where the page has `deny` |
| A blacklisted address | A trial with kernel sockets on a shared segment | A TCP connection continued after the exclusion. `--end` took 2.6 s, the TCP connection was reset, and the UDP flow continued from another address |
| Billing | The same trial, with a crash of the primary between two readings | The difference was exactly the 1,000 packets and 128,000 bytes that were sent |
| Key rotation | `tests/system/test_upgrades.py` and `tests/real_clients/test_upgrades.py` | They cover a group, gateways and a fleet |
| Several sites | [A fleet in three sites](fleet-in-three-sites.md), `tests/simulation/site_test.cpp` for priorities, and the page's command at `--scale 0.01` | Five losses of the primary's site broke none of 80,000 connections. The page's command lacked the path of `delay_relay` and its build step |
| etcd's upkeep | A trial with two shards under load, and a quota of 8 MB | Over its quota, the status stayed `protected`, and a due switchover came only after the three commands. After etcd had restarted empty, the agents restored the fleet, and `apply` worked. No connection broke |
| A fleet on one host | The page's commands | Three shards passed |
| The systemd unit | `sudo scripts/test-vm`, which starts it with `Type=notify`, reloads it, and reboots with BIRD | 7 of 7 passed |

## A fresh clone, and the package

These ran in a fresh clone of 3a25bb05, with a compiler cache, on a machine with 32 CPUs. The package was unpacked elsewhere, and the clone deleted, before the packaged program ran.
The *failover* is `ftnat bench kenmare-failover.toml --scale 0.01 --workers 2`. No run had a violation or a broken connection.

| Command | The host's load average | Result |
| --- | --- | --- |
| `scripts/demo` | 102 | Passed, with an outage of 4.9 ms. The README shows this run |
| `check-config` of the example file | | Valid |
| `scripts/package` | | The package and its program say 0.5.0. None of the 1,074 links in its pages is dead |
| The README's failover, which pins its threads | 113 | **Failed** `counters`: 563 packets were missing, and 470 allowed. It had ten takeovers without a fault |
| The packaged failover, with `--no-pin` | 322 | **Failed** `loss`: 309 of 2,984,500 packets were lost, as `hold_timeout`. None belonged to an established connection |
| The packaged failover again, with `--no-pin` and without | At most 10 runnable threads at the start | Both passed, with outages of 2.8 ms |

The two failures passed later without a fix, in one repetition each. The overloaded host is the presumed cause, which was not traced.
