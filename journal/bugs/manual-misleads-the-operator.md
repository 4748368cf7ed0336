# Six procedures of the manual omitted a step or a consequence

- **Found by** an independent tester (a model), area: operator. [D1 and D2](sizing-page-is-too-small.md) and [D7](replaced-machines-lose-connection-records.md) have their own pages.

| Case | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| D3 | The sizing page said to try a size with the bench, which passed an exhausted pool | The bench fails a pool that refuses over 1% | `Verdict.APoolThatRefusesOverOnePercentFails` |
| D4 | In rsyslog's default format, an allocation and its release looked alike | The page names a format with `MSGID` | None |
| D5 | A reload with `text` writes no file, so the next `ftnat reload` undoes it, and the status advises that | Only the API's page says so. The behavior is unchanged | None |
| D6 | After the steps for a blacklisted address, its forwards stayed | A step lists and moves them | None |
| D8 | The default `metrics_address` is on loopback, so a central Prometheus reached no node | The page says to set it | None |
| D9 | "Run on one machine" changed the node's metrics port, and the status named a command that nobody had run | The page says to set the address first. Whether the status changed is unknown | None |

A model's review also found four false sentences. Three followed from bugs that are now fixed: [R2](busy-endpoint-cannot-get-forward.md), [R3](dpdk-differs-from-nic-drivers.md) and [R4](placement-exceeds-memory.md).
The pages on the architecture and on forwards were read again, and the second was corrected.
