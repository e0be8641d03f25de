/*
 * The term arithmetic of the crash-tolerant rejoin rule: does the fence v + 1 cover every term that
 * an orderer held before it lost its disk? If so, it never votes twice in a term, and it keeps the
 * promises that it gave to other rejoining orderers.
 *
 * A confirmation that an orderer holds a term (a pre-vote grant, or an answer in the RAISE round)
 * stays in flight for ever, also across a crash of its sender.
 *
 * Parameters: N, MAX_TERM, RESTARTING (orderers that may restart, any number of times).
 * Mutations: NO_PRE_VOTE (a candidate does not wait until a quorum holds the previous term),
 * NO_RAISE (a fence creates term v + 1 without that wait), FENCE_AT_V (fence v instead of v + 1).
 */
#include "common.pml"
#define QUORUM (N / 2 + 1)
#define ANSWERS (N - QUORUM + 1)
#define ALL (BIT(N) - 1)

mtype = { ESTABLISHED, QUERY, RAISE };

mtype phase[N] = ESTABLISHED;
byte term[N];
byte highestEverHeld[N];  /* what its messages have confirmed; survives the loss of the disk */
byte learnedTerm[N];      /* v */
byte answered[N], establishedCount[N];
byte highestTerm;

#define COMPLETE(i) (establishedCount[i] >= ANSWERS || (answered[i] | BIT(i)) == ALL)
#define CONFIRMED(i, t) (i < N && highestEverHeld[i % N] >= (t))
#define QUORUM_CONFIRMED(t) (CONFIRMED(0,t) + CONFIRMED(1,t) + CONFIRMED(2,t) + CONFIRMED(3,t) + \
    CONFIRMED(4,t) + CONFIRMED(5,t) + CONFIRMED(6,t) >= QUORUM)

inline hold_term(newTerm) {
  term[_pid] = MAX(term[_pid], newTerm);
  highestEverHeld[_pid] = MAX(highestEverHeld[_pid], term[_pid]);
  highestTerm = MAX(highestTerm, term[_pid])
}

active [N] proctype orderer() {
  byte j;
end:
  do
  :: d_step { /* Stand for election in the next term. */
#ifndef NO_PRE_VOTE
       QUORUM_CONFIRMED(term[_pid]) &&
#endif
       phase[_pid] == ESTABLISHED && term[_pid] < MAX_TERM ->
       hold_term(term[_pid] + 1)
     }
  :: d_step { /* Adopt a term that exists, through any message. */
       term[_pid] < highestTerm -> hold_term(term[_pid] + 1)
     }
  :: d_step { /* Restart with an empty disk, the worst case of an old one. */
       _pid < RESTARTING ->
       term[_pid] = 0; learnedTerm[_pid] = 0; answered[_pid] = 0; establishedCount[_pid] = 0;
       phase[_pid] = QUERY
     }
  :: atomic { /* Orderer j answers the query. */
       phase[_pid] == QUERY && !COMPLETE(_pid) ->
       select(j : 0 .. N - 1);
       if
       :: j != _pid && !HAS(answered[_pid], j) ->
          answered[_pid] = answered[_pid] | BIT(j);
          establishedCount[_pid] = establishedCount[_pid] + (phase[j] == ESTABLISHED);
          learnedTerm[_pid] = MAX(learnedTerm[_pid], term[j])
       :: else
       fi;
       j = 0
     }
  :: d_step {
       phase[_pid] == QUERY && COMPLETE(_pid) ->
       hold_term(learnedTerm[_pid]);
       learnedTerm[_pid] = term[_pid];
#ifdef FENCE_AT_V
       assert(highestEverHeld[_pid] <= learnedTerm[_pid]);
#else
       assert(highestEverHeld[_pid] <= learnedTerm[_pid] + 1);
#endif
       answered[_pid] = 0; establishedCount[_pid] = 0; phase[_pid] = RAISE
     }
  :: d_step { /* Fence. It counts as established at once, which only adds behaviors. */
#ifndef NO_RAISE
       QUORUM_CONFIRMED(learnedTerm[_pid]) &&
#endif
       phase[_pid] == RAISE && learnedTerm[_pid] < MAX_TERM ->
       hold_term(learnedTerm[_pid] + 1);
       learnedTerm[_pid] = 0; phase[_pid] = ESTABLISHED
     }
  od
}
