/** Makes batches available: a quorum of orderers stores each one before consensus sees it. */
package org.wuhollow.orderer.lane;
