/* Automatic recovery and the admission of a clean disk by one peer (src/group/automatic_recovery.h and
 * src/group/run_record.h), for the Spin model checker. Run `MODEL=recovery model/check`.
 *
 * Logs. Each batch is a bit of a word, and a later batch has a higher bit, so the newer of two logs is the greater
 * number. group.pml checks elections and truncation, so here two voters elect and commit in one step.
 *
 * Knowledge. A decision reads only what its nodes have heard or saved: known_run, the stop announcement, the run
 * records and the disks. Any node may be cut off at any step, so nothing reads the status of an absent node.
 *
 * Faults. Any node crashes, and any machine reboots, which erases its run record. Node 2 also stops cleanly.
 * MAX_DISK_FAULT_COUNT disks are emptied or rolled back. While no voter runs, an operator may run node 2 alone.
 *
 * Mutants. -DMUTANT=name switches off one rule. Each has the name of the simulator's mutant, if there is one.
 */

#ifndef MAX_BATCH_COUNT
#define MAX_BATCH_COUNT 3
#endif
#ifndef MAX_EXIT_COUNT
#define MAX_EXIT_COUNT 3
#endif
#ifndef MAX_DISK_FAULT_COUNT
#define MAX_DISK_FAULT_COUNT 1
#endif

mtype = { none, recover_beside_two_voters, recover_from_one_state, prefer_memory_to_disk, count_two_disks_as_intact,
          recover_without_stop, recover_before_stop_position, recover_without_run_record,
          recover_without_voter, admit_without_run_record, trust_restarted_peer,
          /* Not mutants: each shows that a step is reachable at all. */
          reach_recovery_of_three, reach_recovery_of_two, reach_admission_by_one_peer };
#ifndef MUTANT
#define MUTANT none
#endif
#define RULE(name) (MUTANT != name)

#define DOWN 0
#define RESTARTED 1   /* It has loaded its disk, and is not admitted. */
#define CLEAN 2       /* The same, with a clean stop that is not confirmed yet. */
#define VOTER 3
#define ALONE 4       /* It runs without replication. */

#define CONTAINS(log, part) (((part) & ~(log)) == 0)
#define HIGHER(left, right) (left > right -> left : right)
#define AT(node, peer) (3 * (node) + (peer))
#define IS_UP(node) (status[node] != DOWN && status[node] != ALONE)
#define IS_TRUSTED(node) (status[node] == VOTER || status[node] == CLEAN)

/* Each node's memory. A run is an incarnation; known_run[AT(node, node)] is its own. */
byte status[3] = VOTER;
byte log[3] = 1;
byte known_run[9] = 1;
byte stop_log[3];       /* Not 0: the last heartbeat from node 2 announced its stop with this log. */
bool has_proof;         /* The run record of node 2 has named the clean stop that it has loaded. */

/* Each disk, and one earlier version of one disk. */
byte disk[3] = 1;
byte clean_run;         /* Not 0: this run of node 2 has saved a clean stop. */
byte clean_known[2];
byte backup_node = 3;
byte backup_log;
byte backup_clean_run;
byte backup_known[2];

/* Each machine's run record. A recorded_run of 0 is none. */
byte recorded_run[3] = 1;
byte recorded_third_run[3] = 1;  /* What that run knew of node 2. */
byte recorded_clean_run;

/* What no fault erases. */
byte last_run[3] = 1;
byte committed = 1;
byte durable = 1;       /* The batches whose ports packets may have used. */
byte batch_count = 1;
byte exit_count;
byte disk_fault_count;
byte rollback_count;

/* Temporary variables, which are 0 between steps. */
byte other;
byte newest;

inline forget_memory(node) {
  status[node] = DOWN; log[node] = 0; stop_log[node] = 0;
  known_run[AT(node, 0)] = 0; known_run[AT(node, 1)] = 0; known_run[AT(node, 2)] = 0;
  has_proof = has_proof && node != 2
}

/* `node` takes the runs that `peer` knows, and writes its run record before it answers. */
inline merge_runs(node, peer) {
  for (other : 0 .. 2) {
    if
    :: known_run[AT(peer, other)] > known_run[AT(node, other)] && other != node ->
       known_run[AT(node, other)] = known_run[AT(peer, other)];
       stop_log[node] = (other == 2 -> 0 : stop_log[node])
    :: else
    fi
  }
  other = 0;
  if
  :: status[node] == VOTER && node != 2 ->
     recorded_run[node] = known_run[AT(node, node)]; recorded_third_run[node] = known_run[AT(node, 2)]
  :: else
  fi
}

inline exchange_runs(node, peer) { merge_runs(node, peer); merge_runs(peer, node) }

inline become_voter(node) {
  if
  :: status[node] != VOTER -> last_run[node]++; known_run[AT(node, node)] = last_run[node]; status[node] = VOTER
  :: else
  fi;
  has_proof = has_proof && node != 2
}

/* Neither refuses the other as an earlier run. */
#define ACCEPT_EACH_OTHER(node, peer) \
  (status[node] == VOTER && status[peer] == VOTER && known_run[AT(node, peer)] <= known_run[AT(peer, peer)] && \
   known_run[AT(peer, node)] <= known_run[AT(node, node)])

inline commit_batch(node, peer) {
  exchange_runs(node, peer);
  newest = HIGHER(log[node], log[peer]);
  assert(CONTAINS(newest, committed));  /* P2: only a recovery loses a committed batch. */
  committed = newest | (1 << batch_count); batch_count++;
  log[node] = committed; log[peer] = committed; newest = 0
}

/* What every automatic recovery must keep, whichever nodes it reaches. */
inline check_recovery() {
  for (other : 0 .. 2) {
    assert(status[other] != ALONE);
    assert(CONTAINS(newest, committed & (log[other] | disk[other])))  /* Waiting would not have saved more. */
  }
  /* No ordinary election was possible, so no single fault has caused it. */
  assert(!ACCEPT_EACH_OTHER(0, 1) && !ACCEPT_EACH_OTHER(0, 2) && !ACCEPT_EACH_OTHER(1, 2));
  committed = newest
}

#define TRUSTED_COUNT (IS_TRUSTED(0) + IS_TRUSTED(1) + IS_TRUSTED(2))
#define INTACT_COUNT ((log[0] != 0) + (log[1] != 0) + (log[2] != 0))
#define VOTER_LOG(node) (status[node] == VOTER -> log[node] : 0)

inline recover_three_nodes() {
  assert(RULE(reach_recovery_of_three));
  newest = HIGHER(HIGHER(log[0], log[1]), log[2]);
  if
  :: !RULE(prefer_memory_to_disk) && (VOTER_LOG(0) | VOTER_LOG(1) | VOTER_LOG(2)) ->
     newest = VOTER_LOG(0) | VOTER_LOG(1) | VOTER_LOG(2)
  :: else
  fi;
  check_recovery();
  /* P3. Without a rollback, the state has every used port. With fewer than three states, the quarantine assumes
   * that it does not, so only two rollbacks can mislead it. */
  assert(CONTAINS(newest, durable) || rollback_count >= 2 ||
         (rollback_count == 1 && INTACT_COUNT < 3 && RULE(count_two_disks_as_intact)));
  durable = durable & newest;
  become_voter(0); become_voter(1); become_voter(2);
  log[0] = newest; log[1] = newest; log[2] = newest; newest = 0;
  exchange_runs(0, 1); exchange_runs(1, 2); exchange_runs(0, 1)
}

/* The voter has heard the stop of node 2, and has its whole log. The restarted node's last run is the one that the
 * voter knows, and has admitted no later run of node 2. */
#define MAY_RECOVER_TWO_NODES(voter, node) \
  (status[node] == RESTARTED && \
   (status[voter] == VOTER && (stop_log[voter] || !RULE(recover_without_stop)) && \
    (log[voter] >= stop_log[voter] || !RULE(recover_before_stop_position)) && \
    (!RULE(recover_without_run_record) || \
     (recorded_run[node] == known_run[AT(voter, node)] && \
      recorded_third_run[node] == known_run[AT(voter, 2)])) || \
    /* The mutant even knows that the last run of node 2 in the group has stopped cleanly. */ \
    status[voter] == RESTARTED && !RULE(recover_without_voter) && status[2] == ALONE))

inline recover_two_nodes(voter, node) {
  assert(RULE(reach_recovery_of_two));
  newest = HIGHER(log[voter], log[node]);
  check_recovery();
  assert(CONTAINS(newest, durable) || disk_fault_count >= 2);  /* P3. */
  durable = durable & newest;
  become_voter(node);
  log[voter] = newest; log[node] = newest; newest = 0;
  last_run[2]++; known_run[AT(voter, 2)] = last_run[2];  /* The placeholder that retires node 2. */
  exchange_runs(voter, node)
}

inline use_clean_disk() {
  known_run[AT(2, 0)] = clean_known[0]; known_run[AT(2, 1)] = clean_known[1];
  become_voter(2); clean_run = 0; clean_known[0] = 0; clean_known[1] = 0
}

inline discard_clean_stop() { clean_run = 0; clean_known[0] = 0; clean_known[1] = 0 }

/* Either peer may have admitted a later run alone, so without the proof both must remember. */
#define CONFIRMS_CLEAN_DISK(peer) \
  (status[peer] == VOTER -> known_run[AT(peer, 2)] == clean_run \
                          : (has_proof || !RULE(trust_restarted_peer)) && CONTAINS(log[2] | VOTER_LOG(1 - peer), log[peer]))

#define PAIR_STEPS(node, peer) \
  :: d_step { ACCEPT_EACH_OTHER(node, peer) && batch_count < MAX_BATCH_COUNT -> commit_batch(node, peer) } \
  :: d_step { ACCEPT_EACH_OTHER(node, peer) -> exchange_runs(node, peer) } \
  :: d_step { /* The third node rejoins. It needs both peers, and fetches the state. */ \
       ACCEPT_EACH_OTHER(node, peer) && status[3 - node - peer] == RESTARTED -> \
       become_voter(3 - node - peer); log[3 - node - peer] = HIGHER(log[node], log[peer]); \
       exchange_runs(3 - node - peer, node); exchange_runs(3 - node - peer, peer) }

#define NODE_STEPS(node) \
  :: d_step { status[node] == VOTER && CONTAINS(committed, log[node]) -> \
       disk[node] = log[node]; \
       durable = durable | committed & (disk[0] & disk[1] | disk[0] & disk[2] | disk[1] & disk[2]) } \
  :: d_step { IS_UP(node) && exit_count < MAX_EXIT_COUNT -> \
       exit_count++; forget_memory(node); \
       if :: node == 2 -> discard_clean_stop() :: else fi } \
  :: d_step { status[node] == DOWN -> \
       log[node] = disk[node]; status[node] = (node == 2 && clean_run -> CLEAN : RESTARTED); \
       if \
       :: node == 2 -> has_proof = clean_run && recorded_clean_run == clean_run; recorded_clean_run = 0 \
       :: else \
       fi } \
  :: d_step { /* A reboot. */ \
       status[node] == DOWN -> \
       recorded_run[node] = 0; recorded_third_run[node] = 0; \
       recorded_clean_run = (node == 2 -> 0 : recorded_clean_run) } \
  :: d_step { status[node] == DOWN && disk_fault_count < MAX_DISK_FAULT_COUNT -> \
       disk_fault_count++; disk[node] = 0; \
       if :: node == 2 -> discard_clean_stop() :: else fi } \
  :: d_step { backup_node == 3 && (node != 2 || status[2] == DOWN) -> \
       backup_node = node; backup_log = disk[node]; \
       if \
       :: node == 2 -> backup_clean_run = clean_run; backup_known[0] = clean_known[0]; backup_known[1] = clean_known[1] \
       :: else \
       fi } \
  :: d_step { status[node] == DOWN && backup_node == node && disk_fault_count < MAX_DISK_FAULT_COUNT -> \
       disk_fault_count++; rollback_count++; disk[node] = backup_log; \
       if \
       :: node == 2 -> clean_run = backup_clean_run; clean_known[0] = backup_known[0]; clean_known[1] = backup_known[1] \
       :: else \
       fi }

#define PEER_STEPS(peer) \
  :: d_step { MAY_RECOVER_TWO_NODES(peer, 1 - peer) -> recover_two_nodes(peer, 1 - peer) } \
  :: d_step { status[2] == CLEAN && (has_proof || !RULE(admit_without_run_record)) && status[peer] == VOTER && \
              known_run[AT(peer, 2)] == clean_run -> \
       assert(RULE(reach_admission_by_one_peer)); use_clean_disk(); exchange_runs(2, peer) }

#define STOP_CLEANLY(first_hears, second_hears) \
  :: d_step { status[2] == VOTER && exit_count < MAX_EXIT_COUNT -> \
       exit_count++; disk[2] = log[2]; clean_run = known_run[AT(2, 2)]; recorded_clean_run = clean_run; \
       clean_known[0] = known_run[AT(2, 0)]; clean_known[1] = known_run[AT(2, 1)]; \
       stop_log[0] = (first_hears && status[0] == VOTER && known_run[AT(0, 2)] == clean_run -> log[2] : stop_log[0]); \
       stop_log[1] = (second_hears && status[1] == VOTER && known_run[AT(1, 2)] == clean_run -> log[2] : stop_log[1]); \
       forget_memory(2) }

active proctype run_group() {
end:
  do
  PAIR_STEPS(0, 1)
  PAIR_STEPS(0, 2)
  PAIR_STEPS(1, 2)
  NODE_STEPS(0)
  NODE_STEPS(1)
  NODE_STEPS(2)
  PEER_STEPS(0)
  PEER_STEPS(1)
  STOP_CLEANLY(true, true)
  STOP_CLEANLY(true, false)

  :: d_step { IS_UP(0) && IS_UP(1) && IS_UP(2) && (TRUSTED_COUNT < 2 || !RULE(recover_beside_two_voters)) &&
              INTACT_COUNT >= (RULE(recover_from_one_state) -> 2 : 1) -> discard_clean_stop(); recover_three_nodes() }
  :: d_step { status[2] == CLEAN && IS_UP(0) && IS_UP(1) && TRUSTED_COUNT >= 2 ->
       if
       :: CONFIRMS_CLEAN_DISK(0) && CONFIRMS_CLEAN_DISK(1) ->
          use_clean_disk();
          if :: status[0] == VOTER -> exchange_runs(2, 0) :: else fi;
          if :: status[1] == VOTER -> exchange_runs(2, 1) :: else fi
       :: else -> status[2] = RESTARTED; has_proof = false; discard_clean_stop()
       fi }
  :: d_step { status[0] == DOWN && status[1] == DOWN && status[2] == DOWN && clean_run ->
       status[2] = ALONE; discard_clean_stop(); recorded_clean_run = 0 }
  od
}
