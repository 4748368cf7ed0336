# A lost machine that returns acts as the new machine of its name (open)

- **Found by** an independent tester (a model), area: operator. Rank 2.
- **Symptom.** Its agent starts copies of that machine's members, which the peers refuse, and overwrites its report. The status alternates, and after a crash of the new machine its members are not replaced in time.
- **Cause, from reading.** An agent identifies itself by its name alone, and overwrites a report that another lease holds.
- **No fix was tried.** A fixer (a model) considered three, from reading, and none is both safe and complete:
  - Comparing the `host` in the agent's own file with etcd's would stop a machine whose address has changed. The manual takes only `[fleet]` from that file, so the rest may be outdated.
  - Requiring that `host` is a local address would stop a machine that its peers know by another address.
  - Waiting while another lease holds the report lets the old machine take the name whenever the new one is down.

  A complete fix needs a machine identity in the data directory and in etcd.
- **Test.** `tests/known_bugs/replaced_machine_runs_members`, which is expected to fail.
