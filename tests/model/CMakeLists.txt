set(check ${PROJECT_SOURCE_DIR}/model/check)
add_test(NAME Model.Leases COMMAND ${check} none -DMAX_CRASH_COUNT=2)
add_test(NAME Model.Logs COMMAND ${check} none -DHAS_LEASES=0)
add_test(NAME Model.RestartedNodeCanTakeOver COMMAND ${check} witness)

foreach(mutant vote_during_grant vote_right_after_restart reuse_candidate_epoch emit_before_epoch_commit)
  add_test(NAME Model.Mutant.${mutant} COMMAND ${check} ${mutant})
endforeach()
foreach(mutant win_without_vote vote_for_older_log store_after_promise take_epoch_before_cut
               admit_with_one_peer forget_promise vote_before_catch_up accept_old_incarnation)
  add_test(NAME Model.Mutant.${mutant} COMMAND ${check} ${mutant} -DHAS_LEASES=0)
endforeach()
