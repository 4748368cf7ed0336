set(check ${PROJECT_SOURCE_DIR}/model/check)
add_test(NAME Model.Logs COMMAND ${check} none)
add_test(NAME Model.RestartedNodeCanTakeOver COMMAND ${check} reachability)
set(restarts -DMAX_CRASH_COUNT=0 -DMAX_RESTART_COUNT=2 -DMAX_EPOCH=4)
add_test(NAME Model.CleanRestarts COMMAND ${check} none ${restarts})

add_test(NAME Model.Recovery COMMAND ${CMAKE_COMMAND} -E env MODEL=recovery ${check} none -DMAX_DISK_FAULT_COUNT=2)

foreach(mutant recover_beside_two_voters recover_from_one_state prefer_memory_to_disk count_two_disks_as_intact
               recover_without_stop recover_before_stop_position recover_without_run_record recover_without_voter
               admit_without_run_record trust_restarted_peer reach_recovery_of_three reach_recovery_of_two
               reach_admission_by_one_peer)
  add_test(NAME Model.Recovery.${mutant}
           COMMAND ${CMAKE_COMMAND} -E env MODEL=recovery ${check} ${mutant} -DMAX_DISK_FAULT_COUNT=2)
endforeach()
foreach(mutant accept_any_witness trust_stale_disk)
  add_test(NAME Model.Mutant.${mutant} COMMAND ${check} ${mutant} ${restarts})
endforeach()
foreach(mutant win_without_vote vote_for_older_log store_after_vote take_epoch_before_cut commit_earlier_epoch
               truncate_to_commit_index renew_lease_without_peer admit_with_one_peer forget_adopted_epoch
               vote_before_catch_up accept_old_incarnation)
  add_test(NAME Model.Mutant.${mutant} COMMAND ${check} ${mutant})
endforeach()
