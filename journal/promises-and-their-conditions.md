# Conditions that the fixes of 0.4.0 added to promises

An independent reader (a model) compared the manual with the promises of 0.3.0, and found sentences that promise less. These are the costs of fixes, so they stay.

| Promise of 0.3.0 | Today's condition | Why |
| --- | --- | --- |
| `recover` resumes from the newest reachable state | It asks for `--from` if two histories have diverged | Neither is the newest, and choosing one silently lost confirmed data |
| With `wait_for_disk`, three failed disks stop service | Two stop new connections | A packet that one disk covered was lost if the other two nodes recovered |
| With fewer than two disks, service goes on | New connections wait once their reserved ports are used | A power loss bound ports twice |
| A subscriber keeps one address | Two while it keeps mappings from before and after certain reloads | A mapping cannot move without breaking its connections. It is a known issue |
| An entry lasts 1 to 1.125 timeouts; a timeout applies at the next refresh | After a raise, that packet waits for the primary | So it did in 0.3.0, which did not say so |
| A port is freed at least 1.75 s after its last change | Or after the primary's load of it | A loaded row does not have the time of its last change |
| Ports are in the lower half until an address is 40% full | Removed | [It described a mechanism that was gone](bugs/k123-connection-rate.md) |
| Fragments pass on different nodes | A fragment that reaches two nodes can lose its datagram | A later fragment leaves only with a right checksum, so that no byte reaches another subscriber |
| Packets to an inside address are dropped | Unless it is in `exempt_destinations` | The operator has exempted it |
| A routed node has MED 10, 20 or 30 | Also 25 when impaired, and 40 for its first 100 ms | It attracted traffic that it could not deliver |
| A member moves only while its shard is protected or its disk fails | Or its link is lossy | That link now ends the protection, which only the move restores |
| A fleet file has at most 1 MiB | And 1,504 KiB with its placement and ledger; a hook's list has 128 KiB | Limits of etcd and the kernel, which a file could exceed with no clear error |
| `fleet apply` waits up to 30 s | Also up to `machine_timeout_s` for unplaced shards | It exited with 0 after etcd had lost its data |
| `apply --restart` needs a shard that is not degraded | And answers from its agents | An old report is no proof |
| The hook runs when a member stops being the primary | 1 s later if it still forwards | The withdrawal overtook the successor's announcement, and lost packets |

## Contradictions within the manual of 0.3.0

Fifteen pairs of sentences disagreed. Each now states the behaviour once or links to it, except two that are open bugs in the README's known issues: a full address's early end of
its quarantine, and the outage in a storm.
