# A new shard with a member on a cut-off machine did not start

- **Found by** a model, area: fleet (`open-fleet/new_shard_stuck_on_cut_off_machine`).
- **Symptom.** One machine reached etcd but no peer. The shard was `not_serving` after 60 s, and `drain` and `drain --force` timed out.
- **Cause.** A bootstrap needs all three members, and the controller timed members only under a primary.
- **Fix.** A waiting member reports the peers that it does not reach. One that is cut off from two that reach each other, or whose machine is drained, gets the timer of a member that cannot start.
  The timer starts with that condition, and not with the placement, so a node that loads slowly is not replaced.
- **Test.** `FleetPlanner.ReplacesANewShardsMemberThatIsCutOffOrDrained`, and the script in `tests/known_bugs`.
- **Cost.** None. With all three cut off from each other, the operator must drain the faulty machines.
