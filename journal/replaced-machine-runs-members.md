# A lost machine that returns acts as the new machine of its name (open)

- **Found by** an independent tester (a model), area: operator. Rank 2.
- **Symptom.** Its agent starts copies of that machine's members, which the peers refuse, and overwrites its report. The status alternates, and after a crash of the new machine its members are not replaced in time.
- **Cause, from reading.** An agent identifies itself by its name alone, and overwrites a report that another lease holds.
- **No fix was tried,** for lack of time. An agent could compare its own file's `host` with etcd's, if that leaves a change of a machine's address possible.
- **Test.** `tests/known_bugs/replaced_machine_runs_members`, which is expected to fail.
