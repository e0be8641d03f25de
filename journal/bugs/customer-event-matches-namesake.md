# The event `customer` matched a later member of the same name

**Found by** a tester, which is a model, by reading. After a member had left and another had taken its name, the newcomer's filters `party` and `customer` selected the former member's transfers and loan steps.
A filter by the former member's ID missed them.

**Cause.** The event's payload has the name of its time, and `PartyFinder` compared that text. Records and callers already had the former member's ID.

**Fix.** The name is resolved under the block's configuration, also if its member had left by then, and is then spelled as in records. The payload is unchanged.

**Cost.** One pass over the updates for each configuration under which such an event names no present member.

**Test.** `PartyFinderTest`.

A tester then found that the filter's check of names refused that ID. It now accepts it, as `filterNamesAFormerMemberByItsIdOnlyOnceItsNameIsReused` shows.
