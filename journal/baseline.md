# The baseline

Tag `baseline`, commit `a9baa8131305982f135118adf82dc5064426dfb3`: `output_commit = "all"` and `standby = "cold"` as the
defaults. It is the first commit on which the whole of `kenmare-failover.toml` was run on a machine without other work.
An earlier one (7f5f535) had outages of 1,046, 679 and 663 ms in a shortened run; the first of those had 163 s of vCPU
wait in 53 s.

The other two modes were written together with these and were already in this commit as options, as were the tight
prefetch loops and the 16-bit tags. So comparisons with it show the two modes and little else.

32 vCPUs, full scale, alternated with commit 1c86b87, whose defaults are `"dependency"` and `"hot"`.

| `ftnat bench kenmare-failover.toml` | Baseline, three runs | 1c86b87, three runs |
| --- | --- | --- |
| Violations | 0, 0, 0 | 0, 0, 0 |
| Outages (ms) | 630 and 694; 615 and 602; 637 and 695 | 52.5 and 26.2; 41.1 and 30.8; 29.5 and 29.4 |
| Median latency (us) | 57.3, 59.4, 56.3 | 2.5, 2.4, 2.2 |
| p99 latency (us) | 3,047, 406, 868 | 199, 122, 105 |
| Resident memory (GB), for 21.6M entries | 7.87, 7.78, 7.83 | 5.21, 5.21, 5.23 |
| Log (MB/s) | 106, 107, 107 | 69, 69, 69 |
| Empty node caught up after its start (s) | 3.1, 2.8, 3.3 | 6.2, 6.5, 6.2 |

A cold takeover rebuilt the indexes in 455-483 ms. It replayed 1.3-2.9 s of log in 92-203 ms, which is 13.6 to 16.6 times
as fast as live traffic.

The highest rate, `uniform.toml --workers 4 --find-max-rate --hold-connection-rate`, was 16.6, 17.6 and 16.6 Mpps on
5.6-5.8 cores.
