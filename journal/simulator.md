# The simulator and the Spin model

## Pauses inside a function, without threads

A lease bug needs a pause between two statements, such as a clock reading and a send. Coroutines or threads would
have made runs harder to replay. Instead a fault point (every clock reading, send, transmit and disk write) runs the
event loop recursively for the length of the pause. Only one such pause can be open at a time; others fall between
steps. A crash at a fault point marks the process as dead, and its remaining effects are discarded.

## Random faults alone miss the important rules

Each safety rule has a mutant, and the rate at which a schedule catches mutants was the measure of the schedule.

| Schedules | Result |
| --- | --- |
| Single faults and overlapping random faults, 400 seeds | 6 of 24 mutants survived, nearly all of them rules for restarted nodes. A seventh made the nodes send without end, which led to a limit on events |
| Plus rounds that set every link for a few leases, 600 seeds | One more was caught, once |
| Plus an egress fence that nodes cannot always read | Two more, twice each. The first simulator let every node read the fence at any time, so a deposed primary stepped down before the missing rule mattered |
| Plus nine scripted sequences with seeded timing | All 24, each within about a second |

Two mutants were at first caught only for side effects, such as a failed switchover. The test now names the promise
that each must break, and checks that the same seed passes without the mutation.

## The model's size

| Model | States |
| --- | --- |
| Votes and Acks in flight, leases and logs together, 3 epochs | Over 18 million after a minute; stopped |
| An Ack commits at once, which can only break more; standing merged into the vote; 4 epochs | Not finished in 45 s |
| Leases and logs checked separately, and leases of epochs that nobody claims cleared; 5 epochs, 1 crash | 0.2 million and 1.5 million |

The split is sound because log safety does not depend on leases: without them a node may vote at any time. The
lease half keeps one batch for each epoch.
