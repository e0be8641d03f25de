/**
 * The contract between an orderer and its agreement plugin. A plugin orders small opaque values;
 * batches, blocks and delivery are outside it.
 *
 * <p>Every call in either direction happens on the orderer's event loop, and none may block. A
 * plugin with threads of its own enters the loop with {@link Scheduler#execute}. The application
 * never calls a plugin from inside one of that plugin's callbacks.
 */
package org.wuhollow.orderer.consensus;
