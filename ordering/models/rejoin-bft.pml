/*
 * The rejoin rule under Byzantine faults, for a protocol with prepare certificates as locks.
 *
 * One decision between two values is modeled. The F faulty orderers are implicit: they lead every
 * view, sign everything, report any certified lock or none, and answer a rejoin with view 1 and no
 * lock. Every message stays in flight for ever, also across a crash of its sender. Orderer 0
 * restarts once, from an empty disk or from a copy taken at any of its commit votes.
 *
 * Parameters: N, F, MAX_VIEW. Mutations: NO_FENCE, NO_LEARNED_LOCK, FEWER_ANSWERS.
 */
#include "common.pml"
#define CORRECT (N - F)
#define QUORUM ((N + F) / 2 + 1)
#ifdef FEWER_ANSWERS
#define ANSWERS (N - QUORUM + 1)
#else
#define ANSWERS (N - QUORUM + 1 + F)
#endif
#define IS_QUORUM(set) (SIZE(set) + F >= QUORUM)
/* A ballot is a view and a value. Ballots are ordered by view, and 0 is no lock. */
#define BALLOT(view, value) (2 * (view) + (value))
#define BALLOTS BALLOT(MAX_VIEW + 1, 0)
#define NO_REPORT 255

mtype = { ESTABLISHED, QUERY, FENCE };

mtype phase = ESTABLISHED;  /* of orderer 0 */
byte fenceView, answered, learnedLock;
byte view[CORRECT] = 1;
bool hasPrepared[CORRECT];  /* in its current view */
byte lock[CORRECT];
byte prepares[BALLOTS], commits[BALLOTS];
byte reports[(MAX_VIEW + 1) * CORRECT] = NO_REPORT;  /* the view of the lock reported on entry */
byte enteredView[CORRECT] = 1;                       /* the highest view it ever entered */
byte decided;

#define PARTICIPATES(i) (i != 0 || phase == ESTABLISHED)

/* Which quorum signed a certificate does not matter, and forgetting it saves states. */
inline add_vote(set) {
  set = set | BIT(_pid);
  set = (IS_QUORUM(set) -> BIT(CORRECT) - 1 : set)
}

active [CORRECT] proctype orderer() {
  byte b, justification, i, count;
end:
  do
  :: atomic { /* Enter a view, once a quorum has entered the previous one. */
       PARTICIPATES(_pid) && view[_pid] < MAX_VIEW ->
       select(b : 2 .. MAX_VIEW);
       d_step {
         for (i : 0 .. CORRECT - 1) { count = count + (enteredView[i] >= b - 1) }
         if
         :: b > view[_pid] && count + F >= QUORUM ->
            view[_pid] = b; hasPrepared[_pid] = false;
            enteredView[_pid] = MAX(enteredView[_pid], b);
            reports[b * CORRECT + _pid] = lock[_pid] / 2
         :: else
         fi;
         b = 0; i = 0; count = 0
       }
     }
  :: atomic { /* Prepare a value whose justification is the highest lock of a quorum's reports. */
       PARTICIPATES(_pid) && !hasPrepared[_pid] ->
       if :: b = BALLOT(view[_pid], 0) :: b = BALLOT(view[_pid], 1) fi;
       select(justification : 0 .. BALLOTS - 1);
       d_step {
         for (i : 0 .. CORRECT - 1) {
           count = count + (reports[view[_pid] * CORRECT + i] <= justification / 2)
         }
         if
         :: (view[_pid] == 1 || count + F >= QUORUM) &&
            /* The values are symmetric, so the first vote of view 1 is for value 0. */
            (b != BALLOT(1, 1) || prepares[BALLOT(1, 0)] != 0) &&
            (justification == 0 || (justification / 2 < view[_pid] &&
                justification % 2 == b % 2 && IS_QUORUM(prepares[justification]))) ->
            hasPrepared[_pid] = true; add_vote(prepares[b])
         :: else
         fi;
         b = 0; justification = 0; i = 0; count = 0
       }
     }
  :: atomic { /* Lock on a prepare certificate of the current view, and vote to commit. */
       PARTICIPATES(_pid) && lock[_pid] / 2 < view[_pid] ->
       if :: b = BALLOT(view[_pid], 0) :: b = BALLOT(view[_pid], 1) fi;
       if
       :: IS_QUORUM(prepares[b]) ->
          lock[_pid] = b; add_vote(commits[b]);
          if
          :: IS_QUORUM(commits[b]) ->
             assert(decided == 0 || decided == 1 + b % 2);
             decided = 1 + b % 2
          :: else
          fi
       :: else
       fi;
       b = 0
     }
  :: atomic { /* Answer the query with a view, or the fence with a lock. */
       _pid != 0 && phase != ESTABLISHED && !HAS(answered, _pid) &&
       /* If v + 2 exceeds MAX_VIEW, orderer 0 stays silent, as if nobody had answered. */
       (phase == FENCE || MAX(fenceView, view[_pid]) + 2 <= MAX_VIEW) &&
#ifdef NO_FENCE
       true ->
#else
       (phase == QUERY || view[_pid] > fenceView) ->
#endif
       answered = answered | BIT(_pid);
       if
       :: phase == QUERY -> fenceView = MAX(fenceView, view[_pid])
       :: else -> learnedLock = MAX(learnedLock, lock[_pid])
       fi
     }
  od
}

active proctype restart() {
  byte b;
end_running:
  atomic {
    /* A later restart could not complete within MAX_VIEW. */
    view[0] < MAX_VIEW ->
    select(b : 0 .. BALLOT(MAX_VIEW - 1, 0) - 1);
    lock[0] = (HAS(commits[b], 0) -> b : 0);
    view[0] = MAX(1, lock[0] / 2); hasPrepared[0] = false;
    fenceView = view[0]; phase = QUERY; b = 0
  }
end_query:
  d_step { SIZE(answered) + F >= ANSWERS -> answered = 0; fenceView++; phase = FENCE }
end_fence:
  d_step {
    SIZE(answered) + F >= ANSWERS ->
#ifndef NO_LEARNED_LOCK
    lock[0] = MAX(lock[0], learnedLock);
#endif
    view[0] = fenceView + 1; hasPrepared[0] = false;
    enteredView[0] = MAX(enteredView[0], view[0]);
    reports[view[0] * CORRECT] = lock[0] / 2;
    phase = ESTABLISHED;
    answered = 0; learnedLock = 0
  }
}
