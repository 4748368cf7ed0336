# Operator commands across elections

## Problem

With the adaptive timeout an election is routine, and each one failed a running command: 13 of 24 `ftnat reload` and `ftnat connections`
during `workloads/false-alarms.toml`. Every wait asked whether the command's epoch was still open.

## Decisions

| Concern | Chosen | Rejected |
| --- | --- | --- |
| A change's outcome | `CommitHistory` has the committed batches of each recent epoch, so a deposed primary learns whether its position survived | Reading the log: only the link thread may, and it evicts batches |
| Reads | Any node with a lease waits until the newest batch that it saw commits, and reads again after a lost tail | Restarting a listing at the new primary: slots differ between nodes, and a full listing outlasts many epochs |
| Repeating a change | The node that got the command sends it to the primary on a bulk channel, and repeats it until one epoch has refused it for 3 s (`RequestForwarder`) | The first design: the command followed the primary among the sockets of its host. On separate machines every election therefore failed it |
| Who asks for that | The request (`should_forward`). A fleet's agent must reload only in the epoch whose pool it has read | Always forwarding |
| A primary that fails during a forwarded command | An error, as when the local node fails | Repeating it: `connections --end --limit` would end connections that it never lists, and a paused primary could apply a file after a later one |
| A slow reload | Each node keeps the rules that it compiled (`RuleCompiler`) and the file that it parsed, so a repetition only logs the rules again | Compiling before logging: the replicas would compile at the policy batch, stop replaying and lose their leases |
| The status | It waits up to 80 ms for an election to end | |

## Results

On a 32-core VM with a load average of 60 to 85, all 19 of those commands that ran during the same workload succeeded.
Three reloads of 32,000 rules on an idle group took 20.6 s with 5 elections and no lost lease. The 14.3 s between them had 3 elections.

## Wrong guess

Keeping the compiled rules seemed enough. Under ASan, with an election every second, a reload still had not ended after 120 s. Each attempt
parsed the file again, which took longer than a primary's term.
