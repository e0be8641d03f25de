/** Creates, stops and measures the threads of a peer. */
package org.wuhollow.peer.concurrent;
