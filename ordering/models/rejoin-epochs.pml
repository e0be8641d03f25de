/*
 * A rejoin across configuration updates: does an orderer that votes in an epoch hold every entry
 * that it has accepted there, by whichever path it arrived?
 *
 * Each of the EPOCHS decides one entry, and the entry of each but the last is the update that ends
 * it. An entry can be accepted (locked, under bft) once a quorum has taken part in its epoch.
 * Orderers below RESTARTING restart any number of times, from any earlier disk of any epoch. The
 * last LIARS accept every entry, and answer in every epoch as established orderers without it.
 *
 * The paths are those of the code: the rule, its case in which all answer, a vouch by the markers
 * or by the operator of an intact disk, the query after a vouch or a restart of all, and the
 * continuation. A fenced
 * round is one step here, which rejoin-raft.pml and rejoin-bft.pml justify. Some peer holds each
 * decision, but only the case in which all answer hears that peer; see restored-orderers.pml.
 *
 * Orderer 0 has GROUP marker holders in each epoch, and each update replaces REPLACED of them. A vote
 * needs WRITES of them, and they lose their markers at any time. Requests are not delayed here; see
 * restart-markers.pml. The markers of the other orderers show exactly their votes of one epoch.
 * The set of orderers does not change.
 *
 * Parameters: N, QUORUM, LIARS, RESTARTING, EPOCHS, GROUP, WRITES, REPLACED. With RESTORE_ALL, the
 * other correct orderers also return to their initial disks, once each.
 * Mutations: NO_PROVISIONAL_MARKER, RAISE_PROVISIONAL_MARKER, NO_VOUCH_QUERY,
 * QUERY_COUNTS_REJOINING, QUERY_IGNORES_DISK, CARRY_SELF_VOUCH, NO_LEARNED_UPDATE, NO_RESTART_QUERY.
 */
#include "common.pml"
#define CORRECT (N - LIARS)
#define ANSWERS (N - QUORUM + 1 + LIARS)
#define READS (GROUP - WRITES + 1)
#define HOLDERS (GROUP + REPLACED * (EPOCHS - 1))
#define CURRENT_HOLDERS ((BIT(GROUP) - 1) << (REPLACED * epoch[0]))
#define IS_DECIDED(e) (SIZE(voters[e]) + LIARS >= QUORUM)
#define IS_PAST_REJOIN (HAS(established, 0) && (HAS(fresh | continuing, 0) || epoch[0] == EPOCHS - 1))
#define ADD(set, i) set = set | BIT(i)
#define REMOVE(set, i) set = set & ~BIT(i)

#define NO_MARKER 0
#define MARKER_OF(e, hasEntry) (1 + 2 * (e) + (hasEntry))
#define STATE(i) MARKER_OF(epoch[i], HAS(entryHolders, i))
/* A provisional marker says nothing about later epochs. */
#define IS_CONFIRMED(value, isProvisional) ((value) >= (isProvisional -> MARKER_OF(epoch[0], 0) : 1))

#ifdef RESTORE_ALL
#define IS_RESTORABLE !HAS(restored, i) && STATE(i) > 1
#else
#define IS_RESTORABLE false
#endif
#ifdef NO_PROVISIONAL_MARKER
#define WRITES_PROVISIONALLY false
#else
#define WRITES_PROVISIONALLY !isCurrent
#endif
#ifdef RAISE_PROVISIONAL_MARKER
#define KEEPS_MARKER(j) (marker[j] != NO_MARKER)
#else
#define KEEPS_MARKER(j) IS_CONFIRMED(marker[j], HAS(provisionalAt, j))
#endif
#ifdef QUERY_COUNTS_REJOINING
#define ANSWERS_QUERY(j) true
#else
#define ANSWERS_QUERY(j) HAS(established, j)
#endif

byte voters[EPOCHS];       /* those whose acceptance of the entry is in flight or has counted */
byte participants[EPOCHS];
byte epoch[CORRECT], entryHolders, restored; /* the disks */
byte marker[HOLDERS], provisionalAt;

/* The memory of the processes. */
byte established;
byte fresh;                /* those that take their epoch's entry as later than their start */
byte continuing;           /* those that have ended an epoch with such an entry */
byte operatorVouched;
byte querying, responders[CORRECT], entryLearners;
byte answer[HOLDERS];      /* the markers at the start of orderer 0, which reads before it writes */
byte provisionalAnswers;
bool isCurrent;            /* of orderer 0 */

inline reset_query() {
  REMOVE(querying, i); REMOVE(entryLearners, i); responders[i] = 0
}

inline start_plugin() {
  REMOVE(established, i); REMOVE(fresh, i); isCurrent = isCurrent && i != 0; reset_query()
}

inline become_established() {
  ADD(established, i); ADD(participants[epoch[i]], i);
  assert(!HAS(voters[epoch[i]], i) || HAS(entryHolders, i))
}

inline trust_disk() {
  become_established();
#ifdef NO_VOUCH_QUERY
  fresh = fresh | (BIT(i) & ~entryHolders)
#else
  ADD(querying, i)
#endif
}

inline finish_fence(isEntryShown) {
  if
  :: isEntryShown -> ADD(entryHolders, i);
#ifdef NO_LEARNED_UPDATE
     ADD(fresh, i)
#endif
  :: else -> assert(!IS_DECIDED(epoch[i])); REMOVE(voters[epoch[i]], i); ADD(fresh, i)
  fi;
  become_established()
}

active proctype system() {
  byte i, j, set, sameEpoch, covered, markedAt;
  established = BIT(CORRECT) - 1; fresh = established; participants[0] = established;
end:
  do
  :: atomic {
       select(i : 0 .. CORRECT - 1);
       skip;
       d_step {
         for (j : 0 .. CORRECT - 1) {
           sameEpoch = sameEpoch | (j != i && epoch[j] == epoch[i] -> BIT(j) : 0)
         }
         for (j : 0 .. HOLDERS - 1) {
           covered = covered | (IS_CONFIRMED(answer[j], HAS(provisionalAnswers, j)) &&
               answer[j] <= STATE(0) -> BIT(j) & CURRENT_HOLDERS : 0);
           markedAt = markedAt | (marker[j] >= STATE(0) -> BIT(j) & CURRENT_HOLDERS : 0)
         }
         j = 0
       }
       if
       :: i < RESTARTING || IS_RESTORABLE -> /* Restart. */
          select(j : 1 .. STATE(i));
          j = (i < RESTARTING -> j : 1);
          restored = restored | (j < STATE(i) -> BIT(i) : 0);
          epoch[i] = (j - 1) / 2;
          entryHolders = entryHolders & ~BIT(i) | ((j - 1) % 2) << i;
          REMOVE(continuing, i); REMOVE(operatorVouched, i); start_plugin();
          for (j : 0 .. HOLDERS - 1) { answer[j] = (i == 0 -> marker[j] : answer[j]) }
          provisionalAnswers = (i == 0 -> provisionalAt : provisionalAnswers)
       :: !HAS(established, i) -> /* The normal case of the rule. */
          select(set : 1 .. BIT(CORRECT) - 1);
          if
          :: (set & sameEpoch & established) == set && SIZE(set) + LIARS >= ANSWERS ->
             finish_fence(((set | BIT(i)) & entryHolders) != 0)
          :: else
          fi
       :: /* All orderers and all peers answer. It first fetches a decided update. */
          !HAS(established, i) && SIZE(sameEpoch) == CORRECT - 1 &&
          (epoch[i] == EPOCHS - 1 || !IS_DECIDED(epoch[i])) ->
          finish_fence(entryHolders != 0 || IS_DECIDED(epoch[i]))
       :: /* All orderers answer, and enough of its marker holders, but no peer with a decision. */
          i == 0 && !HAS(established, i) && SIZE(sameEpoch) == CORRECT - 1 && SIZE(covered) >= READS ->
          entryHolders = entryHolders | (entryHolders != 0 -> BIT(i) : 0);
#ifdef NO_RESTART_QUERY
          become_established(); fresh = fresh | (BIT(i) & ~entryHolders)
#else
          trust_disk()
#endif
       :: !HAS(established, i) &&
          (i == 0 -> SIZE(covered) >= READS : !HAS(voters[epoch[i]] & ~entryHolders, i)) ->
          trust_disk() /* Its markers vouch. */
       :: !HAS(established | restored, i) -> ADD(operatorVouched, i); trust_disk()
       :: HAS(querying, i) -> /* An answer to the query after a vouch, which fences nothing. */
          select(j : 0 .. CORRECT - 1);
          if
          :: HAS(sameEpoch, j) && ANSWERS_QUERY(j) ->
             ADD(responders[i], j); entryLearners = entryLearners | HAS(entryHolders, j) << i
          :: else
          fi
       :: HAS(querying, i) && SIZE(responders[i]) + LIARS + 1 >= ANSWERS ->
#ifndef QUERY_IGNORES_DISK
          entryLearners = entryLearners | (entryHolders & BIT(i));
#endif
          fresh = fresh | (BIT(i) & ~entryLearners); reset_query()
       :: /* It is current: it has the blocks of all earlier decisions, and its epoch goes on. */
          i == 0 && IS_PAST_REJOIN -> isCurrent = true
       :: HAS(established, i) && SIZE(participants[epoch[i]]) + LIARS >= QUORUM ->
          ADD(entryHolders, i)
       :: HAS(established & entryHolders, i) && (i != 0 || SIZE(markedAt) >= WRITES) ->
          ADD(voters[epoch[i]], i)
       :: epoch[i] < EPOCHS - 1 && IS_DECIDED(epoch[i]) -> /* It decides or fetches the update. */
#ifdef CARRY_SELF_VOUCH
          operatorVouched = operatorVouched | (querying & BIT(i));
#endif
          continuing = continuing | (fresh & BIT(i));
          epoch[i]++; REMOVE(entryHolders, i); start_plugin();
          if
          :: HAS(continuing, i) -> REMOVE(operatorVouched, i); become_established()
          :: HAS(operatorVouched & ~continuing, i) -> trust_disk()
          :: else
          fi
       :: i == 0 ->
          select(j : 0 .. HOLDERS - 1);
          if
          :: marker[j] = NO_MARKER; REMOVE(provisionalAt, j)
          :: /* Before it is established, it writes only while it catches up to a learned entry. */
             HAS(CURRENT_HOLDERS, j) && (HAS(established, 0) ||
                 ((sameEpoch & entryHolders) != 0 && SIZE(sameEpoch & established) + LIARS >= ANSWERS)) ->
             if
             :: KEEPS_MARKER(j) -> marker[j] = MAX(marker[j], STATE(0))
             :: else ->
                marker[j] = (HAS(established, 0) -> STATE(0) : MARKER_OF(epoch[0], 1));
                ADD(provisionalAt, j)
             fi;
             provisionalAt = provisionalAt & ~(WRITES_PROVISIONALLY -> 0 : BIT(j))
          fi
       :: skip
       fi;
       skip;
       d_step {
         /* No rule reads these answers again. */
         for (j : 0 .. HOLDERS - 1) {
           set = IS_PAST_REJOIN || j < REPLACED * (epoch[0] + HAS(established, 0));
           answer[j] = (set -> NO_MARKER : answer[j]);
           provisionalAnswers = provisionalAnswers & ~(set << j)
         }
         i = 0; j = 0; set = 0; sameEpoch = 0; covered = 0; markedAt = 0
       }
     }
  od
}
