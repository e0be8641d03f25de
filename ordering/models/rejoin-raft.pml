/*
 * The rejoin rule under crash faults: does a decision survive restarts from old and empty disks?
 *
 * One log entry is modeled, in a network that has decided earlier ones. Each leader appends the
 * entry of its log again in its own term, or a new value if it has none; this stands for the no-op
 * by which a Raft leader commits earlier entries. An acknowledgement stays in flight for ever, also
 * across a crash of its sender. An election is one step here, and so is finding the term to fence.
 * rejoin-terms.pml checks what both assume: the fence covers every term that the orderer has held.
 * This model uses the lowest such fence, since a higher one only removes behaviors.
 *
 * Parameters: N, MAX_TERM, OLD_DISKS and EMPTY_DISKS (orderers that restart once).
 * Mutations: NO_FENCE, NO_LEARNED_LOG, COUNT_REJOINING, NO_DISK_LOST_MARKER.
 */
#include "common.pml"
#define QUORUM (N / 2 + 1)
#define ANSWERS (N - QUORUM + 1)
#define ALL (BIT(N) - 1)
#define RESTARTS (OLD_DISKS + EMPTY_DISKS)

mtype = { ESTABLISHED, FENCE, CATCH_UP };
#define PARTICIPATES(i) (phase[i] == ESTABLISHED || phase[i] == CATCH_UP)

mtype phase[N] = ESTABLISHED;
byte openTerm[N] = 1;  /* the lowest term in which the orderer may still acknowledge */
byte logTerm[N];       /* the term of its entry, or 0 */
byte learnedTerm[N];   /* the highest logTerm among the answers to its fence */
byte fenceTerm[N];     /* v + 1 */
byte answered[N], establishedCount[N], survivingCount[N];
byte diskLost, restarted;
byte value[MAX_TERM + 1];         /* what the leader of a term proposes, or 0 if it has no leader */
byte acknowledged[MAX_TERM + 1];
byte decided;

#ifdef NO_DISK_LOST_MARKER
#define SURVIVED(i) 1
#else
#define SURVIVED(i) (1 - HAS(diskLost, i))
#endif
#ifdef COUNT_REJOINING
#define COUNTS(i) 1
#else
#define COUNTS(i) (phase[i] == ESTABLISHED)
#endif
#define COMPLETE(i) (establishedCount[i] >= ANSWERS || \
    ((answered[i] | BIT(i)) == ALL && survivingCount[i] + SURVIVED(i) >= ANSWERS))

active [N] proctype orderer() {
  byte t, j;
end:
  do
  :: atomic { /* Acknowledge the entry of an elected leader. */
       PARTICIPATES(_pid) ->
       select(t : 1 .. MAX_TERM);
       if
       :: value[t] != 0 && t >= openTerm[_pid] ->
          openTerm[_pid] = t; logTerm[_pid] = t;
          acknowledged[t] = acknowledged[t] | BIT(_pid);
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
       _pid < RESTARTS && !HAS(restarted, _pid) ->
       select(t : 0 .. MAX_TERM);
       if
       :: t == 0 || (_pid < OLD_DISKS && HAS(acknowledged[t], _pid)) ->
          restarted = restarted | BIT(_pid);
          diskLost = diskLost | (_pid < OLD_DISKS -> 0 : BIT(_pid));
          logTerm[_pid] = t;
          /* An open term without a leader is one after a fence, and is not yet held. */
          t = openTerm[_pid];
          fenceTerm[_pid] = (t <= MAX_TERM && value[t % (MAX_TERM + 1)] != 0 -> t : t - 1);
          phase[_pid] = FENCE
       :: else
       fi;
       t = 0
     }
  :: atomic { /* Orderer j answers. Its answer stays in flight until the round completes. */
       phase[_pid] == FENCE ->
       select(j : 0 .. N - 1);
       if
       :: j != _pid && !HAS(answered[_pid], j) ->
          answered[_pid] = answered[_pid] | BIT(j);
          establishedCount[_pid] = establishedCount[_pid] + COUNTS(j);
          survivingCount[_pid] = survivingCount[_pid] + SURVIVED(j);
#ifndef NO_FENCE
          openTerm[j] = MAX(openTerm[j], fenceTerm[_pid] + 1);
#endif
#ifndef NO_LEARNED_LOG
          learnedTerm[_pid] = MAX(learnedTerm[_pid], logTerm[j]);
#endif
          skip
       :: else
       fi;
       j = 0
     }
  :: d_step {
       phase[_pid] == FENCE && COMPLETE(_pid) ->
       answered[_pid] = 0; establishedCount[_pid] = 0; survivingCount[_pid] = 0;
       openTerm[_pid] = MAX(openTerm[_pid], fenceTerm[_pid] + 1);
       fenceTerm[_pid] = 0; phase[_pid] = CATCH_UP
     }
  :: d_step {
       phase[_pid] == CATCH_UP && logTerm[_pid] >= learnedTerm[_pid] ->
       learnedTerm[_pid] = 0; diskLost = diskLost & ~BIT(_pid); phase[_pid] = ESTABLISHED
     }
  od
}

/* A quorum elects, in any term, the member whose log is the highest. */
active proctype election() {
  byte t, voters, i, highestLog, highestLearned;
  bool isAllowed;
end:
  do
  :: atomic {
       select(voters : 1 .. ALL);
       if
       :: SIZE(voters) == QUORUM ->
          select(t : 1 .. MAX_TERM);
          d_step {
            isAllowed = value[t] == 0;
            for (i : 0 .. N - 1) {
              if
              :: HAS(voters, i) ->
                 isAllowed = isAllowed && PARTICIPATES(i) && openTerm[i] <= t;
                 highestLog = MAX(highestLog, logTerm[i]);
                 highestLearned = MAX(highestLearned, learnedTerm[i])
              :: else
              fi
            }
            if
            :: isAllowed && highestLog >= highestLearned ->
               value[t] = (highestLog == 0 -> t : value[highestLog]);
               for (i : 0 .. N - 1) {
                 openTerm[i] = (HAS(voters, i) -> t : openTerm[i])
               }
               skip
            :: else
            fi
          }
       :: else
       fi;
       t = 0; voters = 0; i = 0; highestLog = 0; highestLearned = 0; isAllowed = false
     }
  od
}
