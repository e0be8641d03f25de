/*
 * A raft log's end falls when a leader replaces entries, but a marker only rises. Does an intact
 * disk still cover its marker, and does a copy that covers it hold every entry that its
 * acknowledgements could commit?
 *
 * One follower is modeled. A leader commits only by acknowledgements of entries of its own term.
 * Before a truncation, the follower stores the end of its log, and reports the higher of the two.
 *
 * Parameters: MAX_TERM, MAX_LENGTH. Mutation: NO_STORED_END.
 */
#include "common.pml"
#define LOG_END (entryTerm[length] * (MAX_LENGTH + 1) + length)
#define POSITION MAX(LOG_END, storedEnd)

byte term = 1, length, storedEnd;
byte entryTerm[MAX_LENGTH + 1]; /* from index 1 */
byte markerTerm, markerPosition;
byte copyTerm, copyPosition;    /* what a start from the copy reports */
byte copyLogEnd, countedEnd;    /* the copy's log, and the last acknowledgement that could commit */

active proctype follower() {
  byte choice;
end:
  do
  :: atomic {
       if
       :: term < MAX_TERM -> term++
       :: length < MAX_LENGTH ->
          choice = MAX(entryTerm[length], 1);
          do :: choice < term -> choice++ :: break od;
          length++; entryTerm[length] = choice; choice = 0
       :: length > 0 && entryTerm[length] < term ->
#ifndef NO_STORED_END
          storedEnd = POSITION;
#endif
          entryTerm[length] = 0; length--
       :: /* Acknowledge the log. */
          markerTerm = term; markerPosition = MAX(markerPosition, POSITION);
          countedEnd = (entryTerm[length] == term -> LOG_END : countedEnd)
       :: copyTerm = term; copyPosition = POSITION; copyLogEnd = MAX(LOG_END, countedEnd)
       fi;
       assert(POSITION >= markerPosition);
       assert(copyTerm < markerTerm || copyPosition < markerPosition || copyLogEnd >= countedEnd)
     }
  od
}
