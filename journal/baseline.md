# The baseline

The baseline is commit a9baa81, with `output_commit = "all"` and `standby = "cold"` as the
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

## A second comparison, at 69fe05d

Three alternated runs on a 32-vCPU Zen 3 VM; the first
failover run of the baseline did not finish within 150 s and has no figures.

| | Baseline | 69fe05d |
| --- | --- | --- |
| Outages of `kenmare-failover.toml` (ms) | 578 and 584; 498 and 666 | 35 and 26; 31 and 38; 33 and 38 |
| Its median and p99 latency (us) | 43-50, 141-152 | 1.9-2.5, 55-110 |
| Its memory for each entry (B) | 361, 363 | 238 |
| `uniform.toml --workers 4`, highest rate, Mpps for each core | 2.7, 4.1, 4.5 | 4.0, 5.4, 4.8 |
| `kenmare.toml --workers 6`, highest rate, Mpps | 26.2, 28.0, 37.1 | 29.5, 38.3, 35.5 |
