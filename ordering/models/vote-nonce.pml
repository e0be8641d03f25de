/*
 * The nonce of a raft vote: can a term get two leaders if orderers forget their votes?
 *
 * resume-term.pml assumes that a vote counts only for the process that asked for it. Here orderers
 * resume in term 1 after any number of restarts, which needs the answers of all others from that
 * term, and then elect a leader of term 2. A vote stays in flight for ever.
 *
 * Parameter: N. Mutation: NO_NONCE (a vote reaches a later process of the candidate).
 */
#include "common.pml"
#define QUORUM (N / 2 + 1)
#define ALL (BIT(N) - 1)

byte voted;            /* the orderers that are in term 2 and remember a vote in it */
byte candidates, leaders, rejoining;
byte votes[N];         /* in flight to a candidate */
byte answered[N];      /* the answers from term 1 since the orderer's start */

active [N] proctype orderer() {
  byte j;
end:
  do
  :: d_step { /* Stand for election. */
       !HAS(rejoining | voted, _pid) ->
       voted = voted | BIT(_pid); candidates = candidates | BIT(_pid)
     }
  :: d_step { /* Win it. */
       HAS(candidates, _pid) && SIZE(votes[_pid] | BIT(_pid)) >= QUORUM ->
       leaders = leaders | BIT(_pid);
       assert(SIZE(leaders) == 1)
     }
  :: d_step { /* Restart with a disk from term 1, which the last orderer leads. */
       _pid < N - 1 && !HAS(leaders, _pid) ->
       voted = voted & ~BIT(_pid); candidates = candidates & ~BIT(_pid);
#ifndef NO_NONCE
       votes[_pid] = 0;
#endif
       rejoining = rejoining | BIT(_pid); answered[_pid] = 0
     }
  :: d_step { /* Resume. */
       HAS(rejoining, _pid) && (answered[_pid] | BIT(_pid)) == ALL ->
       rejoining = rejoining & ~BIT(_pid); answered[_pid] = 0
     }
  :: atomic {
       select(j : 0 .. N - 1);
       if
       :: !HAS(rejoining | voted, _pid) && HAS(candidates, j) -> /* Vote for j. */
          voted = voted | BIT(_pid); votes[j] = votes[j] | BIT(_pid)
       :: HAS(rejoining, _pid) && j != _pid && !HAS(voted, j) -> /* Orderer j answers. */
          answered[_pid] = answered[_pid] | BIT(j)
       :: true
       fi;
       j = 0
     }
  od
}
