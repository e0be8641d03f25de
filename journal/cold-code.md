# Cold code under load

## Problem

After a power loss on the reference setup, the peers were ready after 14 to 32 s, but then stayed saturated for another 30 s.
