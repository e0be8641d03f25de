/*
 * The bft rejoin without a view change: can a replica that resumes voting in its view contradict
 * something that it has forgotten?
 *
 * One view is modeled. A replica's PREPARE votes and its lock are their highest sequence numbers.
 * The F faulty orderers are implicit: they lead, sign everything, and answer that they have no lock
 * and no wish. Every correct replica restarts any number of times with an empty disk.
 *
 * Parameters: N, F, WINDOW, MAX_SEQUENCE. Mutations: SHORT_WAIT, IGNORE_WISHES, FORGET_WISH.
 */
#include "common.pml"
#define CORRECT (N - F)
#define QUORUM ((N + F) / 2 + 1)
#define ANSWERS (N - QUORUM + 1 + F)
#ifdef SHORT_WAIT
#define WAIT (WINDOW - 1)
#else
#define WAIT WINDOW
#endif

byte everPrepared[CORRECT], everCommitted[CORRECT], everWished; /* across restarts */
byte decided, prepared;                                         /* the highest certificates */
byte lock[CORRECT], mayHaveWished, rejoining, answered[CORRECT], learned[CORRECT];

active [CORRECT] proctype replica() {
  byte j, count;
end:
  do
  :: atomic { /* Vote PREPARE within the window. */
       !HAS(rejoining, _pid) && everPrepared[_pid] < decided + WINDOW && everPrepared[_pid] < MAX_SEQUENCE ->
       everPrepared[_pid]++;
       for (j : 0 .. CORRECT - 1) { count = count + (everPrepared[j] > prepared) }
       prepared = prepared + (count + F >= QUORUM); j = 0; count = 0
     }
  :: atomic { /* Lock and vote COMMIT. */
       !HAS(rejoining, _pid) && everCommitted[_pid] < prepared ->
       everCommitted[_pid]++; lock[_pid] = MAX(lock[_pid], everCommitted[_pid]);
       for (j : 0 .. CORRECT - 1) { count = count + (everCommitted[j] > decided) }
       decided = decided + (count + F >= QUORUM); j = 0; count = 0
     }
  :: d_step { everWished = everWished | BIT(_pid); mayHaveWished = mayHaveWished | BIT(_pid) }
  :: d_step { /* Restart. */
       rejoining = rejoining | BIT(_pid); mayHaveWished = mayHaveWished & ~BIT(_pid);
       lock[_pid] = 0; answered[_pid] = 0; learned[_pid] = 0
     }
  :: atomic { /* An established replica answers that it has not wished for the next view. */
       HAS(rejoining, _pid) ->
       select(j : 0 .. CORRECT - 1);
       if
#ifdef IGNORE_WISHES
       :: !HAS(rejoining, j) ->
#else
       :: !HAS(rejoining, j) && !HAS(mayHaveWished, j) ->
#endif
          if
          :: answered[_pid] == 0 && SIZE(everWished) + F >= QUORUM ->
             /* The next view had a certificate, so the replica may have left this one. */
             answered[_pid] = BIT(7)
          :: else
          fi;
          answered[_pid] = answered[_pid] | BIT(j); learned[_pid] = MAX(learned[_pid], lock[j])
       :: else
       fi;
       j = 0
     }
  :: d_step { /* Resume. */
       HAS(rejoining, _pid) && SIZE(answered[_pid]) + F >= ANSWERS && decided >= learned[_pid] + WAIT ->
       lock[_pid] = learned[_pid] + WAIT;
       assert(everPrepared[_pid] <= lock[_pid] && everCommitted[_pid] <= lock[_pid]);
       assert(!HAS(answered[_pid], 7));
#ifndef FORGET_WISH
       mayHaveWished = mayHaveWished | BIT(_pid);
#endif
       rejoining = rejoining & ~BIT(_pid); answered[_pid] = 0; learned[_pid] = 0
     }
  od
}
