/** The world state: versioned values by state key, and the stores that hold them. */
package org.wuhollow.peer.state;
