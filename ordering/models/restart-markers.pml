/*
 * Vote markers: does an orderer vouch for itself only if its disk covers every vote that it sent,
 * and does a disk that was never replaced cover every marker?
 *
 * With the first property a self-vouched start is an ordinary crash recovery. With the second, no
 * holder can keep an intact disk waiting. One orderer is modeled, and its consensus state is a
 * counter, which also stands for the epoch. It restarts any number of times, from any earlier copy
 * of its disk. Its holders lose their markers at any time. One request at a time can stay in
 * flight, also across a crash of its sender; with DELAY_PER_HOLDER, one to each holder.
 * While it catches up, its disk is below the state that the rejoin has taught it.
 *
 * The holders are its own PEERS, then the correct FOREIGN_PEERS, then the correct ones of the OTHERS,
 * which are orderers. In each of the last two groups, LIARS further holders acknowledge every marker
 * and then deny it. With RESTORED_PEERS, its own peers return to any earlier marker. With
 * REQUIRE_FOREIGN, as under raft, their markers alone release no vote.
 *
 * Parameters: PEERS, OTHERS, LIARS, RECORDERS, READERS, MAX_STATE; optionally FOREIGN_PEERS,
 * FOREIGN_WRITES, FOREIGN_READS and DELAY_PER_HOLDER.
 * Mutations: NO_GATE, EMPTY_PEER_ANSWERS, EARLY_WRITE, NO_INITIAL_MARKER, MARK_LEARNED_STATE,
 * NO_TOKEN.
 */
#include "common.pml"
#define WRITE_QUORUM ((PEERS + 1) / 2)
#define READ_QUORUM (PEERS - WRITE_QUORUM + 1)
#ifndef FOREIGN_PEERS
#define FOREIGN_PEERS 0
#define FOREIGN_WRITES (LIARS + 1)
#define FOREIGN_READS 0
#endif
#define ALL_PEERS (PEERS + FOREIGN_PEERS)
#define HOLDERS (ALL_PEERS + OTHERS - LIARS)
#define PEER_COUNT(set) SIZE((set) & (BIT(PEERS) - 1))
#define FOREIGN_COUNT(set) (SIZE(((set) & (BIT(ALL_PEERS) - 1)) >> PEERS) + LIARS)
#define ORDERER_COUNT(set) (SIZE((set) >> ALL_PEERS) + LIARS)
#define HAS_FALLBACK_MARKERS \
    (FOREIGN_COUNT(markedAt) >= FOREIGN_WRITES || ORDERER_COUNT(markedAt) >= RECORDERS)
#ifdef REQUIRE_FOREIGN
#define IS_MARKED HAS_FALLBACK_MARKERS
#else
#define IS_MARKED (PEER_COUNT(markedAt) >= WRITE_QUORUM || HAS_FALLBACK_MARKERS)
#endif
/* A request has a marker, and an initial marker for a holder that has none. */
#define REQUEST(state, initial) ((state) + 16 * (initial))
#if defined(NO_INITIAL_MARKER)
#define CURRENT_REQUEST REQUEST(disk, disk)
#elif defined(MARK_LEARNED_STATE)
#define CURRENT_REQUEST REQUEST(MAX(disk, learned), MAX(disk, learned))
#else
#define CURRENT_REQUEST REQUEST(disk, MAX(disk, learned))
#endif
#ifdef EARLY_WRITE
#define MAY_WRITE true
#else
#define MAY_WRITE isVoting
#endif

#ifdef NO_TOKEN
#define IS_ENDED_BY_LOSS(i) (i < ALL_PEERS)
#else
#define IS_ENDED_BY_LOSS(i) true
#endif

bool isVoting = true;
bool isIntact = true;      /* no disk was replaced, and no holder began with an initial marker */
byte disk = 1, sent;       /* its durable state, and the highest state that a vote depended on */
byte learned;              /* the state that the rejoin has taught, while the disk is below it */
byte marker[HOLDERS];      /* 0 if the holder has none */
byte written[HOLDERS];     /* the delayed request to the holder, or 0 */
byte markedAt;             /* holders that acknowledged the current state to this process */
byte coveringHolders;      /* the answers since the start */

inline deliver_request(request) {
  isIntact = isIntact && (marker[i] != 0 || request / 16 == request % 16);
  marker[i] = (marker[i] == 0 -> request / 16 : MAX(marker[i], request % 16));
  markedAt = markedAt | (isVoting && request % 16 == disk -> BIT(i) : 0);
  /* A request that can change nothing any more is dropped. */
  written[i] = (written[i] % 16 <= marker[i] && IS_ENDED_BY_LOSS(i) -> 0 : written[i])
}

active proctype system() {
  byte i, state;
end:
  do
  :: d_step {
       isVoting && disk < MAX_STATE ->
       disk++; markedAt = 0; learned = (learned > disk -> learned : 0)
     }
  :: d_step { /* Send a vote. */
       isVoting &&
#ifndef NO_GATE
       IS_MARKED &&
#endif
       true -> sent = MAX(sent, disk)
     }
  :: atomic { /* Restart. */
       select(state : 1 .. disk);
       isIntact = isIntact && state == disk;
       disk = state; isVoting = false; learned = 0; markedAt = 0; coveringHolders = 0; state = 0
     }
  :: d_step { /* The rejoin rule teaches all that matters. */
       !isVoting -> learned = (sent > disk -> sent : 0); isVoting = true; coveringHolders = 0
     }
  :: d_step { /* It can also teach what was decided without this orderer. */
       !isVoting && disk < MAX_STATE -> learned = MAX_STATE; isVoting = true; coveringHolders = 0
     }
  :: d_step { /* Vouch. */
       !isVoting && PEER_COUNT(coveringHolders) >= READ_QUORUM &&
       FOREIGN_COUNT(coveringHolders) >= FOREIGN_READS &&
       ORDERER_COUNT(coveringHolders) >= READERS ->
       assert(disk >= sent);
       isVoting = true; coveringHolders = 0
     }
  :: atomic {
       select(i : 0 .. HOLDERS - 1);
       if
       :: MAY_WRITE && MAX(disk, learned) > marker[i] ->
#ifndef DELAY_PER_HOLDER
          for (state : 0 .. HOLDERS - 1) { written[state] = 0 }
#endif
          written[i] = CURRENT_REQUEST
       :: MAY_WRITE -> state = CURRENT_REQUEST; deliver_request(state)
       :: written[i] != 0 -> state = written[i]; deliver_request(state)
       :: /* The holder loses its disk. A peer's connections, and an orderer's token, end with it. */
          marker[i] = 0;
          written[i] = (IS_ENDED_BY_LOSS(i) -> 0 : written[i])
#ifdef RESTORED_PEERS
       :: i < PEERS && marker[i] > 1 -> marker[i]--; written[i] = 0
#endif
#ifdef EMPTY_PEER_ANSWERS
       :: !isVoting && marker[i] <= disk ->
#else
       :: !isVoting && marker[i] <= disk && marker[i] != 0 ->
#endif
          coveringHolders = coveringHolders | BIT(i)
       fi;
       assert(!isIntact || marker[i] <= disk);
       i = 0; state = 0
     }
  od
}
