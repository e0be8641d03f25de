/** Brings an orderer that lags, or that lost its disk, to the others' final blocks. */
package org.wuhollow.orderer.catchup;
