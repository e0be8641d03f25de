/*
 * An orderer enters the next epoch without the rejoin rule only if no earlier process of it has
 * voted there. Orderer 0 restarts any number of times, from a copy that precedes the update.
 *
 * The update is fresh if none of ANSWERS orderers had accepted it when they answered this process.
 * Orderers 1 to LIARS can deny it. The rejoin within either epoch has its own models.
 */
#include "common.pml"

active proctype system() {
  byte acceptors, responders, id;
  bool isUpdateLearned, isInNextEpoch, hasVotedInNextEpoch;
end:
  do
  :: atomic { select(id : 0 .. N - 1); acceptors = acceptors | BIT(id) }
  :: atomic {
       SIZE(responders) < ANSWERS ->
       select(id : 1 .. N - 1);
       responders = responders | BIT(id);
       if
       :: id <= LIARS
       :: isUpdateLearned = isUpdateLearned || (acceptors & BIT(id)) != 0
       fi
     }
  :: atomic { /* It decides or fetches the configuration block, and later votes in the next epoch. */
       SIZE(acceptors) >= QUORUM && !isInNextEpoch ->
#if defined(NO_LEARNED_UPDATE)
       assert(!(SIZE(responders) >= ANSWERS && hasVotedInNextEpoch));
#elif defined(INCOMPLETE_REJOIN)
       assert(!(!isUpdateLearned && hasVotedInNextEpoch));
#else
       assert(!(SIZE(responders) >= ANSWERS && !isUpdateLearned && hasVotedInNextEpoch));
#endif
       isInNextEpoch = true;
       hasVotedInNextEpoch = true
     }
  :: atomic { /* A restart. Its earlier acceptance still counts towards the quorum. */
       isInNextEpoch = false;
#ifndef NO_NONCE
       responders = 0;
       isUpdateLearned = false
#endif
     }
  od
}
