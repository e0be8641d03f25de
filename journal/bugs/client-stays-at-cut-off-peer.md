# A client stayed at a cut-off peer

**Found by** two testers (models).

**Symptom.** Every repeat of an operation ended as a conflict, although the member's other peer was current. A valid
event cursor got 400.

**Cause.** A cut-off peer answers promptly, and nothing made the client contact another one. The cursor was compared
only with the own peers' heights. A lagging peer's "not enrolled" and "unknown function" were final for the same reason.

**Fix.** In these cases the client asks all own peers for their heights, and repeats the call at the highest. Another
member's height only triggers that, since it could be any number. A cursor is invalid only above a quorum of orderers
too.

**Cost.** An unknown identity or function is reported up to 1.5 s later while an own peer is silent, and by a reader up
to 3 s later.

**Tests.** `LaggingPeerTest`, `ScriptedNodeReaderTest`.
