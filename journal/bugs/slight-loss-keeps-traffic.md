# A link with a slight loss keeps its traffic for over a second (open)

- **Found by** a model, area: network (K39, `slight_loss_keeps_traffic`).
- **Symptom.** A link that loses 0.5% of its large frames still has its traffic after 5 s.
- **Cause.** 264 probes a second meet about one such loss, and a verdict needs three more than 0.5%.
- **Attempt.** More probes, as a fast link could afford, and a lower threshold. Each row has 1,000 simulated trials of the real `PathMeter`, with the harness of `path_meter_test.cpp`.

| Full-size probes a second, regular and in a test | Threshold | Found within 800 ms, at 0.5% | 1% | 2% | 3% | Impaired within 10 s at 0.1%, which must be tolerated |
| --- | --- | --- | --- | --- | --- | --- |
| 264 and 1,000 (the product) | 0.5% | 39 | 382 | 912 | 987 | 0 |
| 264 and 1,000 | 0.1% | 213 | 616 | 955 | 991 | 66 |
| 264 and 1,500 | 0.2% | 263 | 681 | 961 | 992 | 28 |
| 1,000 and 1,000 | 0.5% | 27 | 433 | 978 | 1,000 | 0 |
| 1,000 and 1,500 | 0.2% | 427 | 949 | 1,000 | 1,000 | 71 |
| 1,500 and 1,500 | 0.2% | 454 | 959 | 1,000 | 1,000 | 77 |
| 1,500 and 1,500 | 0.1% | 699 | 986 | 1,000 | 1,000 | 359 |

No row finds 0.5% in time, and each that comes closer raises false alarms, which move traffic and the primary's role. Four times the probes at the same threshold gain little.
To tell 0.5% from 0.1% reliably takes about 6,000 probes (30 expected losses against 6), or 90 Mbit/s on each path, which the link thread would send one by one. A loss of 0.2% would still keep its traffic:
no rate of samples gives one bound for every loss. Nothing was changed.
