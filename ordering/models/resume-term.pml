/*
 * The raft rejoin without an election: does a decision survive if an orderer that has forgotten
 * votes and acknowledgements follows the leader again in the same term?
 *
 * One log entry is modeled, as in rejoin-raft.pml, but each vote is a step of its own. The last
 * orderer leads term 1. Acknowledgements stay in flight for ever, and votes for as long as the
 * candidate's process runs. At any time a rejoining orderer can fall back to the fence, which covers
 * every term that it has held since it last resumed.
 *
 * Parameters: N, MAX_TERM, OLD_DISKS and EMPTY_DISKS (orderers that restart), MAX_RESTARTS.
 * Mutations: FEWER_ANSWERS (as many as for a fence), NO_LEARNED_LOG, VOTE_AGAIN (in the same term).
 */
#include "common.pml"
#define QUORUM (N / 2 + 1)
#define ANSWERS (N - QUORUM + 1)
#define ALL (BIT(N) - 1)

mtype = { ESTABLISHED, QUERY, FENCE, CATCH_UP };
#define PARTICIPATES(i) (phase[i] == ESTABLISHED || phase[i] == CATCH_UP)

mtype phase[N] = ESTABLISHED;
byte term[N] = 1, votedTerm[N] = 1, fencedTerm[N], logTerm[N];
byte heldTerm[N] = 1;                /* survives the loss of the disk */
byte votes[N];                       /* for a candidate */
byte candidates, leaders = BIT(N - 1), diskLost, restartCount;
byte answered[N], establishedCount[N], survivingCount[N];
byte answeredTerm[N], leaderTerm[N], learnedTerm[N]; /* the highest among the answers */
byte value[MAX_TERM + 1] = { 0, 1, 0 };
byte acknowledged[MAX_TERM + 1];
byte decided;

#define HAVE_ALL_ANSWERED(i) ((answered[i] | BIT(i)) == ALL)
#define COMPLETE(i) (establishedCount[i] >= ANSWERS || \
    (HAVE_ALL_ANSWERED(i) && survivingCount[i] + 1 - HAS(diskLost, i) >= ANSWERS))

inline end_role(i) {
  candidates = candidates & ~BIT(i); leaders = leaders & ~BIT(i);
  votes[i] = 0
}

inline raise_term(i, newTerm) {
  if
  :: newTerm > term[i] -> term[i] = newTerm; heldTerm[i] = MAX(heldTerm[i], term[i]); end_role(i)
  :: else
  fi
}

inline fence(i, newTerm) {
  raise_term(i, newTerm);
  fencedTerm[i] = MAX(fencedTerm[i], newTerm); votedTerm[i] = MAX(votedTerm[i], newTerm);
  if :: term[i] == newTerm -> end_role(i) :: else fi
}

inline clear_answers() {
  answered[_pid] = 0; establishedCount[_pid] = 0; survivingCount[_pid] = 0;
  answeredTerm[_pid] = 0; leaderTerm[_pid] = 0
}

active [N] proctype orderer() {
  byte t, j;
end:
  do
  :: d_step { /* Stand for election. Omitting the pre-vote only adds behaviors. */
       phase[_pid] == ESTABLISHED && term[_pid] < MAX_TERM ->
       t = term[_pid] + 1; raise_term(_pid, t);
       votes[_pid] = BIT(_pid);
       votedTerm[_pid] = t; candidates = candidates | BIT(_pid); t = 0
     }
  :: d_step { /* Win it. */
       HAS(candidates, _pid) && SIZE(votes[_pid]) >= QUORUM ->
       assert(value[term[_pid]] == 0);
       value[term[_pid]] = (logTerm[_pid] == 0 -> term[_pid] : value[logTerm[_pid]]);
       end_role(_pid); leaders = leaders | BIT(_pid)
     }
  :: atomic { /* Acknowledge the entry of a leader, whose own log has it first. */
       PARTICIPATES(_pid) ->
       select(t : 1 .. MAX_TERM);
       if
       :: t >= term[_pid] && t > fencedTerm[_pid] &&
          (acknowledged[t] != 0 || (HAS(leaders, _pid) && t == term[_pid])) ->
          raise_term(_pid, t); candidates = candidates & ~BIT(_pid);
          logTerm[_pid] = t; acknowledged[t] = acknowledged[t] | BIT(_pid);
          if
          :: SIZE(acknowledged[t]) >= QUORUM ->
             assert(decided == 0 || decided == value[t]);
             decided = value[t]
          :: else
          fi
       :: else
       fi;
       t = 0
     }
  :: atomic { /* Restart from an empty disk, or from a copy taken at any acknowledgement. */
       _pid < OLD_DISKS + EMPTY_DISKS && restartCount < MAX_RESTARTS ->
       select(t : 0 .. MAX_TERM);
       if
       :: t == 0 || (_pid < OLD_DISKS && HAS(acknowledged[t], _pid)) ->
          restartCount++; diskLost = diskLost | (_pid < OLD_DISKS -> 0 : BIT(_pid));
          term[_pid] = t; votedTerm[_pid] = t; fencedTerm[_pid] = t; logTerm[_pid] = t;
          end_role(_pid); clear_answers(); learnedTerm[_pid] = 0; phase[_pid] = QUERY
       :: else
       fi;
       t = 0
     }
  :: atomic {
       select(j : 0 .. N - 1);
       if
       :: /* Vote for j. */
          PARTICIPATES(_pid) && HAS(candidates, j) && term[j] >= term[_pid] &&
          term[j] > votedTerm[_pid] && logTerm[j] >= MAX(logTerm[_pid], learnedTerm[_pid]) ->
          raise_term(_pid, term[j]); votedTerm[_pid] = term[j]; votes[j] = votes[j] | BIT(_pid)
       :: /* Orderer j answers. */
          !PARTICIPATES(_pid) && j != _pid && !HAS(answered[_pid], j) ->
          answered[_pid] = answered[_pid] | BIT(j);
          establishedCount[_pid] = establishedCount[_pid] + (phase[j] == ESTABLISHED);
          survivingCount[_pid] = survivingCount[_pid] + 1 - HAS(diskLost, j);
          if
          :: phase[_pid] == FENCE ->
             fence(j, fencedTerm[_pid]); learnedTerm[_pid] = MAX(learnedTerm[_pid], logTerm[j])
          :: else ->
             answeredTerm[_pid] = MAX(answeredTerm[_pid], term[j]);
             if
             :: HAS(leaders, j) && term[j] > leaderTerm[_pid] ->
                leaderTerm[_pid] = term[j]; learnedTerm[_pid] = logTerm[j]
             :: else
             fi
          fi
       :: true
       fi;
       j = 0
     }
  :: d_step { /* Resume. */
#ifndef FEWER_ANSWERS
       HAVE_ALL_ANSWERED(_pid) &&
#endif
       phase[_pid] == QUERY && COMPLETE(_pid) && leaderTerm[_pid] != 0 &&
       leaderTerm[_pid] >= MAX(answeredTerm[_pid], term[_pid]) ->
       term[_pid] = leaderTerm[_pid]; heldTerm[_pid] = term[_pid]; fencedTerm[_pid] = term[_pid] - 1;
#ifndef VOTE_AGAIN
       votedTerm[_pid] = term[_pid];
#endif
#ifdef NO_LEARNED_LOG
       learnedTerm[_pid] = 0;
#endif
       clear_answers(); phase[_pid] = CATCH_UP
     }
  :: d_step {
       phase[_pid] == QUERY && COMPLETE(_pid) ->
       fence(_pid, heldTerm[_pid]); clear_answers(); learnedTerm[_pid] = 0; phase[_pid] = FENCE
     }
  :: d_step { phase[_pid] == FENCE && COMPLETE(_pid) -> clear_answers(); phase[_pid] = CATCH_UP }
  :: d_step {
       phase[_pid] == CATCH_UP && logTerm[_pid] >= learnedTerm[_pid] ->
       learnedTerm[_pid] = 0; diskLost = diskLost & ~BIT(_pid); phase[_pid] = ESTABLISHED
     }
  od
}
