# The fleet's load scripts on new seeds

An independent tester (a model), area `fleet`, wrote both scripts. They run five machines in network namespaces, with a real etcd, under checked traffic.
These runs used a03d816e, seeds 9101 to 9110 and 150 s each. Three ran at a time on four CPUs, beside a build. None failed, and none was repeated.

| Script | Passed | Actions | Violations | Duplicates | Lookups: right, uncertain, wrong |
| --- | --- | --- | --- | --- | --- |
| `random_faults`, with member rebalancing | 10 of 10 | 202 | 0 | 0 | 2,359, 641, 0 |
| `random_address_moves`, which turns it off | 10 of 10 | 311, with 90 address moves | 0 | 0 | 7,987, 2,013, 0 |

Seeds 9001 and 9002 passed both scripts at ffc594e3.

The scripts do not judge an outage's length. `random_faults` had 104 over 1 s, and `random_address_moves` none. 103 followed a restart of whole shards or of the fleet. One, of 2.25 s with seed 9102, followed
the crash of the controller's machine. Its cause is unknown, since the nodes' logs of a passed run were not kept.
