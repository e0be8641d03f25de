/** Finds and runs the code of the contracts that the configuration names. */
package org.wuhollow.peer.contract;
