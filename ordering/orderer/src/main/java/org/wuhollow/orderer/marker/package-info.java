/** Lets an orderer prove, with markers at own and foreign peers, that its disk is not old. */
package org.wuhollow.orderer.marker;
