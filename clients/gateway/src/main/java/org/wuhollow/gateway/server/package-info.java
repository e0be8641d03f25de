/**
 * An HTTP/1.1 and HTTP/2 server on Netty. An open request holds no thread, and the memory of all
 * requests and unsent responses is bounded.
 */
package org.wuhollow.gateway.server;
