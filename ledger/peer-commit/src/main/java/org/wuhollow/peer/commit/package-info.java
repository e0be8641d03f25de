/**
 * Makes validated blocks durable, publishes them, indexes their verdicts and recovers after a
 * crash.
 */
package org.wuhollow.peer.commit;
