/*
 * Vote markers: does an orderer vouch for itself only if its disk covers every vote that it sent,
 * and does a disk that was never replaced cover every marker?
 *
 * With the first property a self-vouched start is an ordinary crash recovery. With the second, no
 * holder can keep an intact disk waiting. One orderer is modeled, and its consensus state is a
 * counter, which also stands for the epoch. It restarts any number of times, from any earlier copy
 * of its disk. Its holders lose their markers at any time. Every request stays in flight, also
 * across a crash of its sender, and arrives any number of times, in any order.
 * While it catches up, its disk is below the state that the rejoin has taught it.
 *
 * The holders are its own PEERS, then the correct FOREIGN_PEERS, then the correct ones of the OTHERS,
 * which are orderers. In each of the last two groups, LIARS further holders acknowledge every marker
 * and then deny it. With RESTORED_PEERS, its own peers return to any earlier marker. With
 * REQUIRE_FOREIGN, as under raft, their markers alone release no vote. With ENTRY_STATE, its own
 * peers were replaced when that state began. With MEMBER_WRITES, as under bft from rules version 5,
 * a vote also waits for that many foreign members, and MEMBER_READS of them replace its own peers at a
 * start. A member's two peers are one holder here, since a write needs one and a read needs both.
 *
 * Two reductions omit no behavior. Each request is sent to all holders as soon as it may be, since
 * it need never arrive. And the holders of a group are interchangeable, so they are kept sorted.
 *
 * Parameters: PEERS, OTHERS, LIARS, RECORDERS, READERS, MAX_STATE (at most 3); optionally
 * FOREIGN_PEERS, FOREIGN_WRITES and FOREIGN_READS; ENTRY_STATE, ENTRY_WRITES and ENTRY_READS; and
 * MEMBER_WRITES and MEMBER_READS.
 * Mutations: NO_GATE, EMPTY_PEER_ANSWERS, EARLY_WRITE, NO_INITIAL_MARKER, MARK_LEARNED_STATE,
 * NO_TOKEN, NO_ENTRY_WAIT, NO_MEMBER_WAIT.
 */
#include "common.pml"
#define WRITE_QUORUM ((PEERS + 1) / 2)
#define READ_QUORUM (PEERS == 0 -> 0 : PEERS - WRITE_QUORUM + 1)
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
#if defined(ENTRY_STATE) && !defined(NO_ENTRY_WAIT)
#define IS_ENTRY_RECORDED (disk < ENTRY_STATE || \
    FOREIGN_COUNT(enteredAt) >= ENTRY_WRITES || ORDERER_COUNT(enteredAt) >= RECORDERS)
#else
#define IS_ENTRY_RECORDED true
#endif
#if defined(MEMBER_WRITES) && !defined(NO_MEMBER_WAIT)
#define HAS_MEMBER_MARKERS (FOREIGN_COUNT(markedAt) >= MEMBER_WRITES)
#else
#define HAS_MEMBER_MARKERS true
#endif
#ifdef REQUIRE_FOREIGN
#define IS_MARKED HAS_FALLBACK_MARKERS
#else
#define IS_MARKED \
    ((PEER_COUNT(markedAt) >= WRITE_QUORUM && IS_ENTRY_RECORDED && HAS_MEMBER_MARKERS) || \
     HAS_FALLBACK_MARKERS)
#endif
/* A request has a marker, and an initial marker for a holder that has none. */
#define REQUEST(state, initial) (((state) - 1) * MAX_STATE + (initial) - 1)
#define STATE_OF(request) ((request) / MAX_STATE + 1)
#define INITIAL_OF(request) ((request) % MAX_STATE + 1)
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
#define SORT_KEY(i) (written[i] * 64 + marker[i] * 16 + HAS(markedAt, i) * 8 + \
    HAS(coveringHolders, i) * 4 + HAS(enteredAt, i) * 2 + HAS(earlierHolders, i))
#define SWAP_BITS(set) set = set ^ (HAS(set, i) == HAS(set, i - 1) -> 0 : 3 << (i - 1))
#define SWAP_ELEMENTS(array) swapped = array[i]; array[i] = array[i - 1]; array[i - 1] = swapped

bool isVoting = true;
bool isIntact = true;      /* no disk was replaced, and no holder began with an initial marker */
byte disk = 1, sent;       /* its durable state, and the highest state that a vote depended on */
byte learned;              /* the state that the rejoin has taught, while the disk is below it */
byte marker[HOLDERS];      /* 0 if the holder has none */
short written[HOLDERS];    /* the set of requests in flight to the holder */
byte markedAt;             /* holders that acknowledged the current state to this process */
byte enteredAt;            /* those that acknowledged any state from ENTRY_STATE on */
byte coveringHolders;      /* the answers since the start */
byte earlierHolders;       /* those of them with a marker below ENTRY_STATE */

inline start_voting() {
  isVoting = true; coveringHolders = 0; earlierHolders = 0
}

inline send_requests() {
  for (i : 0 .. HOLDERS - 1) {
    /* A request that can change nothing any more is dropped. */
    written[i] = written[i] & ~(IS_ENDED_BY_LOSS(i) -> BIT(marker[i] * MAX_STATE) - 1 : 0);
    written[i] = written[i] | (MAY_WRITE -> BIT(CURRENT_REQUEST) : 0);
    assert(!isIntact || marker[i] <= disk)
  }
}

inline sort_holders() {
  i = 0;
  do
  :: i == HOLDERS -> break
  :: i > 0 && i < HOLDERS && i != PEERS && i != ALL_PEERS && SORT_KEY(i - 1) > SORT_KEY(i) ->
     SWAP_ELEMENTS(marker); SWAP_ELEMENTS(written);
     SWAP_BITS(markedAt); SWAP_BITS(enteredAt);
     SWAP_BITS(coveringHolders); SWAP_BITS(earlierHolders);
     i--
  :: else -> i++
  od
}

active proctype system() {
  byte i, choice;
  short swapped;
end:
  do
  :: atomic {
       if
       :: isVoting && disk < MAX_STATE ->
          disk++; markedAt = 0; learned = (learned > disk -> learned : 0)
       :: /* Send a vote. */
#ifndef NO_GATE
          IS_MARKED &&
#endif
          isVoting -> sent = MAX(sent, disk)
       :: select(choice : 1 .. disk); /* Restart. */
          isIntact = isIntact && choice == disk;
          disk = choice; isVoting = false; learned = 0;
          markedAt = 0; enteredAt = 0; coveringHolders = 0; earlierHolders = 0
       :: /* The rejoin rule teaches all that matters. */
          !isVoting -> learned = (sent > disk -> sent : 0); start_voting()
       :: /* It can also teach what was decided without this orderer. */
          !isVoting && disk < MAX_STATE -> learned = MAX_STATE; start_voting()
       :: /* Vouch. */
          !isVoting && PEER_COUNT(coveringHolders) >= READ_QUORUM &&
          FOREIGN_COUNT(coveringHolders) >= FOREIGN_READS &&
          ORDERER_COUNT(coveringHolders) >= READERS ->
          assert(disk >= sent); start_voting()
#ifdef MEMBER_READS
       :: /* Vouch while its own peers are down. */
          !isVoting && FOREIGN_COUNT(coveringHolders) >= MEMBER_READS &&
          ORDERER_COUNT(coveringHolders) >= READERS ->
          assert(disk >= sent); start_voting()
#endif
#ifdef ENTRY_STATE
       :: /* Vouch without its own peers. The blocks replace every vote of an earlier epoch. */
          !isVoting && FOREIGN_COUNT(earlierHolders) >= ENTRY_READS &&
          ORDERER_COUNT(earlierHolders) >= READERS ->
          assert(sent < ENTRY_STATE); start_voting()
#endif
       :: select(i : 0 .. HOLDERS - 1);
          if
          :: select(choice : 0 .. MAX_STATE * MAX_STATE - 1);
             if
             :: HAS(written[i], choice) -> /* A request arrives. */
                isIntact = isIntact && (marker[i] != 0 || INITIAL_OF(choice) == STATE_OF(choice));
                marker[i] = (marker[i] == 0 -> INITIAL_OF(choice) : MAX(marker[i], STATE_OF(choice)));
                markedAt = markedAt | (isVoting && STATE_OF(choice) == disk -> BIT(i) : 0);
#ifdef ENTRY_STATE
                enteredAt = enteredAt | (disk >= ENTRY_STATE -> markedAt : 0)
#endif
             :: else
             fi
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
#ifdef ENTRY_STATE
             earlierHolders = earlierHolders | (marker[i] < ENTRY_STATE -> BIT(i) : 0);
#endif
             coveringHolders = coveringHolders | BIT(i)
          fi
       fi;
       skip;
       d_step {
         /* No rule reads these bits of its own peers. */
         enteredAt = enteredAt >> PEERS << PEERS; earlierHolders = earlierHolders >> PEERS << PEERS;
         send_requests(); sort_holders(); i = 0; choice = 0; swapped = 0
       }
     }
  od
}
