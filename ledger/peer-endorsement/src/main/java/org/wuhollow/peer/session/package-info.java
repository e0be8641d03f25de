/** The peer's service to clients: admission, waiting for heights, and verdict notifications. */
package org.wuhollow.peer.session;
