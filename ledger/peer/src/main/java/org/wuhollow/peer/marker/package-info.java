/** Keeps the vote markers by which orderers recognize an old disk. */
package org.wuhollow.peer.marker;
