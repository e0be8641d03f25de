/*
 * A restored orderer of epoch 0 has a vouch, and a peer that it cannot ask shows it the headers of its
 * blocks: block i is the update that begins epoch i, and the last block has transactions. The peer can
 * stop at any time. Does the orderer vote at a height of these blocks?
 *
 * The orderer verifies a header with the keys of its own epoch. These always fit the next block, and fit
 * the later ones unless the updates replace the orderers. Other peers supply any prefix of the blocks.
 * At each update it drops the highest head, since the keys of an ended epoch could have forged it. It then
 * verifies the same headers again. The peer shows them again only while it runs.
 * A further vouch drops the headers, and the orderer then waits until a running peer has shown them again.
 * Only a vouch while the peer is down may give up its blocks.
 *
 * Parameter: UPDATES. Mutations: IGNORE_HEADERS, NO_WAIT_AFTER_VOUCH, FORGET_HEADERS;
 * WAIT_FOR_REPETITION forgets them too, but after a dropped head it waits until a running peer has shown them again.
 */
#define LAST_HEIGHT (UPDATES + 1)
#ifdef IGNORE_HEADERS
#define VERIFIED_HEIGHT 0
#else
#define VERIFIED_HEIGHT (areOrderersReplaced -> storedHeight + 1 : LAST_HEIGHT)
#endif

active proctype system() {
  byte storedHeight, suppliedHeight, headHeight;
  bool areOrderersReplaced, areBlocksGivenUp, isPeerRunning = true;
  if :: areOrderersReplaced = true :: skip fi;
  select(suppliedHeight : 0 .. UPDATES);
  headHeight = VERIFIED_HEIGHT;
  do
  :: isPeerRunning -> isPeerRunning = false
  :: isPeerRunning -> headHeight = VERIFIED_HEIGHT
  :: !isPeerRunning -> areBlocksGivenUp = true; headHeight = storedHeight /* A vouch. */
#ifdef NO_WAIT_AFTER_VOUCH
  :: isPeerRunning -> headHeight = storedHeight
#endif
  :: storedHeight < suppliedHeight ->
     storedHeight++;
#ifdef FORGET_HEADERS
     headHeight = storedHeight
#elif defined(WAIT_FOR_REPETITION)
     headHeight = (headHeight > storedHeight && isPeerRunning -> VERIFIED_HEIGHT : storedHeight)
#else
     headHeight = (areBlocksGivenUp -> storedHeight : VERIFIED_HEIGHT)
#endif
  :: headHeight <= storedHeight -> assert(storedHeight == LAST_HEIGHT || areBlocksGivenUp); break /* It votes. */
  :: break
  od
}
