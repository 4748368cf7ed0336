/* Takeover, truncation, read barriers and rejoin of a group of three (src/group), for the Spin model checker.
 * Run model/check.
 *
 * Logs. Each epoch e has two batches at most, which are the bits 2e - 2 and 2e - 1 of a word. A log is the
 * set of its batches. Epochs rise along a log, so the newer of two logs is the greater number.
 *
 * Time. There is none: an election may start at any moment. A read barrier completes at the moment of its echo,
 * and must then cover every commit. How long its lease lasts is left to the simulator.
 *
 * Network. A vote or a batch may arrive at any later time or never, also after its sender
 * has crashed or been deposed. No step is ever forced, which covers pauses and cuts in either direction.
 *
 * Clean restarts. One node may restart MAX_RESTART_COUNT times with its memory saved on disk, and with a witness
 * as the only peer that answers. A later restart may find the disk of the first.
 *
 * Mutants. -DMUTANT=name switches off one rule. Most have the name of the simulator's mutant.
 */

#ifndef MAX_EPOCH
#define MAX_EPOCH 5
#endif
#ifndef MAX_CRASH_COUNT
#define MAX_CRASH_COUNT 1
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 0
#endif

mtype = { none, win_without_vote, vote_for_older_log, store_after_vote, take_epoch_before_cut,
          commit_earlier_epoch, truncate_to_commit_index, renew_lease_without_peer, admit_with_one_peer,
          forget_adopted_epoch, vote_before_catch_up, accept_old_incarnation, accept_any_witness, trust_stale_disk,
          reachability };  /* Not a mutant: shows that a restarted node can take over at all. */
#ifndef MUTANT
#define MUTANT none
#endif
#define RULE(name) (MUTANT != name)

#define QUERYING_PEERS 0
#define JOINING 1
#define VOTER 2

#define FIRST_BATCH(epoch) (1 << (2 * (epoch) - 2))
#define CONTAINS(log, part) (((part) & ~(log)) == 0)
#define LOWEST_BIT(bits) ((bits) & -(bits))
#define OWNER(epoch) ((epoch) % 3)
#define NEXT(node) (((node) + 1) % 3)
#define PREVIOUS(node) (((node) + 2) % 3)

/* Each node's memory. */
byte admission_state[3] = VOTER;
byte adopted[3] = 1;      /* The adopted epoch. */
short log[3] = 1;
bool is_primary[3];
byte candidate_epoch[3];  /* Not 0: it is a candidate, and a vote from voter[] is on its way. */
byte voter[3];
byte last_candidate_epoch[3];
byte answers[3];          /* The peers that have accepted this incarnation. */
short catch_up_log[3];

/* What no crash erases. */
short epoch_log[MAX_EPOCH + 1];  /* All that the epoch's primary has sent. */
short committed = 1;
byte crash_count;
byte crashed_node = 3;

/* The node that restarts cleanly. */
byte restarted_node = 3;
byte restart_count;
byte disk_witness = 3;  /* Not 3: it waits for this peer's answer. */
bool is_disk_stale;
byte first_witness;     /* The disk of its first stop. */
byte first_adopted;
short first_log;
byte informed_peers;    /* Those that know of a run after that stop. */

#define MAY_VOTE(node) (admission_state[node] == VOTER && !is_primary[node])
#define IS_FOLLOWING(node) \
  (admission_state[node] != QUERYING_PEERS && OWNER(adopted[node]) != node && epoch_log[adopted[node]])
#define VOTE_LOG(node) \
  (!RULE(take_epoch_before_cut) && epoch_log[adopted[node]] -> log[node] | FIRST_BATCH(adopted[node]) \
                                                              : log[node])
/* The first epoch that `node` owns above both adopted epochs and its last candidacy. */
#define HIGHER(left, right) (left > right -> left : right)
#define HIGHEST_EPOCH(node, peer) HIGHER(HIGHER(adopted[node], adopted[peer]), last_candidate_epoch[node])
#define NEXT_EPOCH(node, peer) \
  (HIGHEST_EPOCH(node, peer) + 1 + (node + 2 - HIGHEST_EPOCH(node, peer) % 3) % 3)

#define END_CANDIDACY(node) candidate_epoch[node] = 0; voter[node] = 0
#define ADOPT_EPOCH(epoch) \
  adopted[self] = epoch; catch_up_log[self] = 0; END_CANDIDACY(self); \
  last_candidate_epoch[self] = (last_candidate_epoch[self] > adopted[self] -> last_candidate_epoch[self] : 0)

#define START_EPOCH(epoch) is_primary[self] = true; ADOPT_EPOCH(epoch); append_first_batch()

inline append_first_batch() {
  log[self] = log[self] | FIRST_BATCH(adopted[self]);
  epoch_log[adopted[self]] = log[self]
}

/* An Ack counts at once, even if its primary is gone: an earlier commit can only break more. */
inline store_batches(epoch) {
  if
  :: CONTAINS(epoch_log[epoch], log[self]) ->
     log[self] = log[self] | LOWEST_BIT(epoch_log[epoch] & ~log[self])
  :: else -> log[self] = epoch_log[epoch]  /* A snapshot. Until then the node votes by its old log. */
  fi;
  if
  :: admission_state[self] == VOTER && (log[self] >= FIRST_BATCH(epoch) || !RULE(commit_earlier_epoch)) ->
     assert(CONTAINS(log[self], committed) || CONTAINS(committed, log[self]));  /* P2: one chain. */
     committed = committed | log[self]
  :: else
  fi
}

/* The peer accepts this incarnation, refuses what the last one sent, and answers with its adopted epoch. */
inline receive_answer(peer) {
  answers[self] = answers[self] | (1 << peer);
  if
  :: RULE(forget_adopted_epoch) && adopted[peer] > adopted[self] -> adopted[self] = adopted[peer]
  :: else
  fi;
  if
  :: RULE(accept_old_incarnation) && voter[peer] == self -> END_CANDIDACY(peer)
  :: else
  fi;
  if
  :: (answers[self] | (1 << self)) == 7 || !RULE(admit_with_one_peer) ->
     answers[self] = 0;
     admission_state[self] = (RULE(vote_before_catch_up) -> JOINING : VOTER)
  :: else
  fi
}

#define HAS_CLEAN_DISK(node) (restarted_node == node && disk_witness != 3)

inline stop_process() {
  admission_state[self] = QUERYING_PEERS; answers[self] = 0;
  is_primary[self] = false; ADOPT_EPOCH(adopted[self]);
  last_candidate_epoch[self] = 0
}

inline restart_cleanly(peer) {
  stop_process();
  if
  :: restart_count == 0 -> first_witness = peer; first_adopted = adopted[self]; first_log = log[self]
  :: else
  fi;
  restart_count++; restarted_node = self; disk_witness = peer; is_disk_stale = false
}

/* A node whose disk is exposed queries both peers, as after a crash. */
inline receive_witness_answer(peer) {
  if
  :: is_disk_stale && (informed_peers & (1 << peer)) && RULE(trust_stale_disk) -> adopted[self] = 0; log[self] = 0
  :: else -> admission_state[self] = VOTER; informed_peers = informed_peers | (1 << peer)
  fi;
  disk_witness = 3
}

/* The steps of `self` that concern one peer: vote for it, answer its barrier, follow it, and query it. */
#define PEER_STEPS(peer) \
  :: d_step { MAY_VOTE(self) && MAY_VOTE(peer) && NEXT_EPOCH(peer, self) <= MAX_EPOCH && \
              (VOTE_LOG(peer) >= VOTE_LOG(self) || !RULE(vote_for_older_log)) -> \
       candidate_epoch[peer] = NEXT_EPOCH(peer, self); \
       last_candidate_epoch[peer] = candidate_epoch[peer]; \
       voter[peer] = self; \
       ADOPT_EPOCH(candidate_epoch[peer]) } \
  :: d_step { /* A read barrier of either node waits for this log. */ \
       is_primary[self] && (!RULE(renew_lease_without_peer) || \
                            (admission_state[peer] != QUERYING_PEERS && adopted[peer] == adopted[self])) -> \
       assert(CONTAINS(log[self], committed));  /* P2 and P6. */ \
       assert(RULE(reachability) || crashed_node != self) } \
  :: d_step { admission_state[self] != QUERYING_PEERS && !is_primary[self] && is_primary[peer] && \
              adopted[peer] > adopted[self] -> ADOPT_EPOCH(adopted[peer]) } \
  :: d_step { admission_state[self] == QUERYING_PEERS && !HAS_CLEAN_DISK(self) && \
              admission_state[peer] != QUERYING_PEERS && !(answers[self] & (1 << peer)) -> \
       receive_answer(peer) } \
  :: d_step { restart_count < MAX_RESTART_COUNT && admission_state[self] == VOTER && \
              (restarted_node == 3 || restarted_node == self) -> restart_cleanly(peer) } \
  :: d_step { HAS_CLEAN_DISK(self) && admission_state[peer] != QUERYING_PEERS && \
              (disk_witness == peer || !RULE(accept_any_witness)) -> receive_witness_answer(peer) }

proctype run_node(byte self) {
end:
  do
  PEER_STEPS(NEXT(self))
  PEER_STEPS(PREVIOUS(self))

  /* A replica. */
  :: d_step { IS_FOLLOWING(self) && !candidate_epoch[self] -> store_batches(adopted[self]) }
  :: d_step { /* A truncation. The node's own commit index may still be the first batch. */
       IS_FOLLOWING(self) && !candidate_epoch[self] && !CONTAINS(epoch_log[adopted[self]], log[self]) ->
       log[self] = (RULE(truncate_to_commit_index) -> log[self] & epoch_log[adopted[self]] : 1) }
  :: d_step { !RULE(store_after_vote) && OWNER(1) != self && log[self] == 1 -> store_batches(1) }
  :: d_step { admission_state[self] == JOINING && IS_FOLLOWING(self) && !catch_up_log[self] &&
              is_primary[OWNER(adopted[self])] && adopted[OWNER(adopted[self])] == adopted[self] ->
       catch_up_log[self] = epoch_log[adopted[self]] }
  :: d_step { catch_up_log[self] && CONTAINS(log[self], catch_up_log[self]) ->
       admission_state[self] = VOTER; catch_up_log[self] = 0 }

  /* A candidate. It adopts its epoch only when it wins. */
  :: d_step { candidate_epoch[self] -> START_EPOCH(candidate_epoch[self]) }
  :: d_step { END_CANDIDACY(self) }
  :: d_step { !RULE(win_without_vote) && MAY_VOTE(self) && NEXT_EPOCH(self, self) <= MAX_EPOCH ->
       START_EPOCH(NEXT_EPOCH(self, self)) }

  /* A primary. */
  :: d_step { is_primary[self] ->
       log[self] = log[self] | (FIRST_BATCH(adopted[self]) << 1); epoch_log[adopted[self]] = log[self] }
  :: d_step { is_primary[self] = false }

  /* A crash, which erases the memory and the disk. */
  :: d_step { crash_count < MAX_CRASH_COUNT ->
       crash_count++; crashed_node = (RULE(reachability) -> 3 : self); stop_process();
       adopted[self] = 0; log[self] = 0 }

  /* A backup is restored. */
  :: d_step { HAS_CLEAN_DISK(self) && restart_count > 1 ->
       is_disk_stale = true; disk_witness = first_witness; adopted[self] = first_adopted; log[self] = first_log }
  od
}

init {
  atomic {
    is_primary[1] = true;
    epoch_log[1] = 1;
    run run_node(0);
    run run_node(1);
    run run_node(2)
  }
}
