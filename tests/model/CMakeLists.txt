set(check ${PROJECT_SOURCE_DIR}/model/check)
add_test(NAME Model.Logs COMMAND ${check} none)
add_test(NAME Model.RestartedNodeCanTakeOver COMMAND ${check} reachability)
set(restarts -DMAX_CRASH_COUNT=0 -DMAX_RESTART_COUNT=2 -DMAX_EPOCH=4)
add_test(NAME Model.CleanRestarts COMMAND ${check} none ${restarts})

foreach(mutant accept_any_witness trust_stale_disk)
  add_test(NAME Model.Mutant.${mutant} COMMAND ${check} ${mutant} ${restarts})
endforeach()
foreach(mutant win_without_vote vote_for_older_log store_after_vote take_epoch_before_cut commit_earlier_epoch
               truncate_to_commit_index renew_lease_without_peer admit_with_one_peer forget_adopted_epoch
               vote_before_catch_up accept_old_incarnation)
  add_test(NAME Model.Mutant.${mutant} COMMAND ${check} ${mutant})
endforeach()
