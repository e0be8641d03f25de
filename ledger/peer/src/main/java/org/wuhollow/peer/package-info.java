/** Assembles a peer from its parts. */
package org.wuhollow.peer;
