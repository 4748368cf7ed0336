# A power loss at the end of a fleet's move blocked the recovery

- **Found by** a model, area: fleet. Script: `open-fleet/power_loss_at_end_of_move_blocks_recovery`.
- **Symptom.** All three members ran, and the shard stayed at `an automatic recovery awaits a peer's consent`.
- **Cause.** The agent started the new member from its stored placement, with `--successor`. A successor refuses a recovery, since its move can be rolled back, but etcd had ended that move.
- **Fix.** The agent restarts a waiting node without the option once the placement has no such move, unless it has seen that process as a voter.
- **Test.** `FleetAgentTest.AMemberThatStartsFromTheStoredPlacementOfAnEndedMoveStopsBeingASuccessor`.
- **Cost.** That node loads its disk twice, and the recovery needs etcd.
