/** Keeps the vote markers by which the organization's orderers recognize an old disk. */
package org.wuhollow.peer.marker;
