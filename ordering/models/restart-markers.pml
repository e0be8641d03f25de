/*
 * Vote markers: does an orderer vouch for itself only if its disk covers every vote that it sent?
 *
 * With that property a self-vouched start is an ordinary crash recovery. One orderer is modeled,
 * and its consensus state is a counter. It restarts any number of times, from any earlier copy of
 * its disk. Its peers lose their markers at any time. Of the other orderers, LIARS are implicit:
 * they confirm every suspension and then deny it, which also stands for those with old disks.
 * Messages stay in flight across a crash of their sender.
 *
 * The marker holders are its own PEERS, then the correct FOREIGN_PEERS. LIARS further ones
 * acknowledge every marker and then deny it. With RESTORED_PEERS, its own peers return to any
 * earlier marker. With REQUIRE_FOREIGN, as under raft, their markers alone release no vote.
 *
 * Parameters: PEERS, OTHERS, LIARS, RECORDERS, READERS, MAX_STATE; optionally FOREIGN_PEERS,
 * FOREIGN_WRITES and FOREIGN_READS.
 * Mutations: NO_GATE, EMPTY_PEER_ANSWERS, EARLY_WRITE, EARLY_CLEAR, NO_TOKEN.
 */
#include "common.pml"
#define CORRECT (OTHERS - LIARS)
#define WRITE_QUORUM ((PEERS + 1) / 2)
#define READ_QUORUM (PEERS - WRITE_QUORUM + 1)
#ifndef FOREIGN_PEERS
#define FOREIGN_PEERS 0
#define FOREIGN_WRITES (LIARS + 1)
#define FOREIGN_READS 0
#endif
#define HOLDERS (PEERS + FOREIGN_PEERS)
#define PEER_COUNT(set) SIZE((set) & (BIT(PEERS) - 1))
#define FOREIGN_COUNT(set) (SIZE((set) >> PEERS) + LIARS)
#define HAS_FOREIGN_MARKERS (FOREIGN_COUNT(markedAt) >= FOREIGN_WRITES)
#ifdef REQUIRE_FOREIGN
#define IS_MARKED (PEER_COUNT(markedAt) >= WRITE_QUORUM && HAS_FOREIGN_MARKERS)
#else
#define IS_MARKED (PEER_COUNT(markedAt) >= WRITE_QUORUM)
#endif

bool isEstablished = true, isSuspending;
byte disk = 1, sent;       /* its durable state, and the highest state that a vote depended on */
byte marker[HOLDERS];      /* 0 if the peer has none */
byte written[HOLDERS];     /* the states in flight to the peer, as a set */
byte markedAt;             /* peers that acknowledged the current state to this process */
byte suspendedAt = (1 << CORRECT) - 1;
byte confirmedAt;          /* orderers that confirmed the current suspension */
byte clearInFlight;        /* orderers whose current token is quoted by a message in flight */
byte coveringPeers, clearOrderers; /* the answers since the start */

active proctype system() {
  byte i, state;
end:
  do
  :: d_step { isEstablished && disk < MAX_STATE -> disk++; markedAt = 0 }
  :: d_step { /* Send a vote. */
       isEstablished &&
#ifndef NO_GATE
       (IS_MARKED || (isSuspending && (HAS_FOREIGN_MARKERS || SIZE(confirmedAt) + LIARS >= RECORDERS))) &&
#endif
       true -> sent = disk
     }
  :: d_step { isEstablished -> isSuspending = !isSuspending; confirmedAt = 0 }
  :: atomic { /* Restart. */
       select(state : 1 .. disk);
       disk = state; isEstablished = false; isSuspending = false;
       markedAt = 0; confirmedAt = 0; coveringPeers = 0; clearOrderers = 0; state = 0
     }
  :: d_step { /* The rejoin rule restores all that matters. */
       !isEstablished ->
       disk = MAX(disk, sent); markedAt = 0; isEstablished = true; coveringPeers = 0; clearOrderers = 0
     }
  :: d_step { /* Vouch. */
       !isEstablished && PEER_COUNT(coveringPeers) >= READ_QUORUM &&
       FOREIGN_COUNT(coveringPeers) >= FOREIGN_READS && SIZE(clearOrderers) + LIARS >= READERS ->
       assert(disk >= sent);
       isEstablished = true; coveringPeers = 0; clearOrderers = 0
     }
  :: atomic {
       select(i : 0 .. HOLDERS - 1);
       if
#ifdef EARLY_WRITE
       :: true ->
#else
       :: isEstablished ->
#endif
          written[i] = written[i] | BIT(disk)
       :: select(state : 1 .. MAX_STATE);
          if
          :: HAS(written[i], state) ->
             marker[i] = MAX(marker[i], state);
             markedAt = markedAt | (state == disk -> BIT(i) : 0)
          :: else
          fi
       :: marker[i] = 0; written[i] = 0 /* Its connections end with its process. */
#ifdef RESTORED_PEERS
       :: i < PEERS && marker[i] > 1 -> marker[i]--; written[i] = 0
#endif
#ifdef EMPTY_PEER_ANSWERS
       :: !isEstablished && marker[i] <= disk ->
#else
       :: !isEstablished && marker[i] <= disk && marker[i] != 0 ->
#endif
          coveringPeers = coveringPeers | BIT(i)
       fi;
       i = 0; state = 0
     }
  :: atomic {
       select(i : 0 .. CORRECT - 1);
       if
       :: /* A suspension request arrives, possibly an old one; or the orderer loses its disk. */
          suspendedAt = suspendedAt | BIT(i);
#ifndef NO_TOKEN
          clearInFlight = clearInFlight & ~BIT(i);
#endif
          if :: isSuspending -> confirmedAt = confirmedAt | BIT(i) :: skip fi
#ifdef EARLY_CLEAR
       :: isEstablished && !isSuspending ->
#else
       :: isEstablished && !isSuspending && IS_MARKED ->
#endif
          clearInFlight = clearInFlight | BIT(i)
       :: HAS(clearInFlight, i) -> suspendedAt = suspendedAt & ~BIT(i)
       :: !isEstablished && !HAS(suspendedAt, i) -> clearOrderers = clearOrderers | BIT(i)
       fi;
       i = 0
     }
  od
}
