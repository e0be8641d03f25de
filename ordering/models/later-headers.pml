/*
 * A restored orderer of epoch 0 has a vouch, and a peer that it cannot ask shows it the headers of its
 * blocks: block i is the update that begins epoch i, and the last block has transactions. The peer can
 * stop at any time. Does the orderer vote at a height of these blocks?
 *
 * The orderer verifies a header with the keys of its own epoch. These always fit the next block, and fit
 * the later ones unless the updates replace the orderers. Other peers supply any prefix of the blocks.
 * At each update it drops the highest head, since the keys of an ended epoch could have forged it. It then
 * verifies the same headers again. The peer shows them again only while it runs.
 *
 * Parameter: UPDATES. Mutations: FORGET_HEADERS; WAIT_FOR_REPETITION forgets them too, but after a
 * dropped head it waits until a running peer has shown them again.
 */
#define LAST_HEIGHT (UPDATES + 1)
#define VERIFIED_HEIGHT (areOrderersReplaced -> storedHeight + 1 : LAST_HEIGHT)

active proctype system() {
  byte storedHeight, suppliedHeight, headHeight;
  bool areOrderersReplaced, isPeerRunning = true;
  if :: areOrderersReplaced = true :: skip fi;
  select(suppliedHeight : 0 .. UPDATES);
  headHeight = VERIFIED_HEIGHT;
  do
  :: isPeerRunning -> isPeerRunning = false
  :: isPeerRunning -> headHeight = VERIFIED_HEIGHT
  :: storedHeight < suppliedHeight ->
     storedHeight++;
#ifdef FORGET_HEADERS
     headHeight = storedHeight
#elif defined(WAIT_FOR_REPETITION)
     headHeight = (headHeight > storedHeight && isPeerRunning -> VERIFIED_HEIGHT : storedHeight)
#else
     headHeight = VERIFIED_HEIGHT
#endif
  :: headHeight <= storedHeight -> assert(storedHeight == LAST_HEIGHT); break /* It votes. */
  :: break
  od
}
