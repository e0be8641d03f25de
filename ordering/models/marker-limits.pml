/*
 * The limit of every marker rule: can an orderer both vote and restart with so few members?
 *
 * The rule here is the strongest that makes progress. A vote leaves its marker at every running node,
 * and a start hears every running node and resumes unless one shows that vote. It has to resume
 * then, since the same answers follow a run in which it never voted and its disk is intact. A
 * violation therefore shows that every rule must wait, either at the vote or at the start.
 *
 * Of the OTHERS, which are members with all their nodes, VOTE_MEMBERS run during the vote and
 * START_MEMBERS at the start, and LIARS deny the vote. Its own peers show the vote, except with
 * OWN_PEERS_MISS_VOTE: they were down, or were restored with it, or are empty.
 */
#include "common.pml"

active proctype system() {
  byte voteMembers, startMembers, liars;
  bool hasForgottenVote, isVoteShown;
  select(voteMembers : 0 .. BIT(OTHERS) - 1);
  select(startMembers : 0 .. BIT(OTHERS) - 1);
  select(liars : 0 .. BIT(OTHERS) - 1);
end:
  SIZE(voteMembers) == VOTE_MEMBERS && SIZE(startMembers) == START_MEMBERS && SIZE(liars) == LIARS;
  if
  :: skip /* It stops before the vote, and keeps its disk. */
  :: hasForgottenVote = true; /* It votes, and returns from a copy of that same disk. */
#ifdef OWN_PEERS_MISS_VOTE
     isVoteShown = (voteMembers & startMembers & ~liars) != 0
#else
     isVoteShown = true
#endif
  fi;
  assert(isVoteShown == hasForgottenVote)
}
