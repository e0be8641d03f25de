/** Lets an orderer prove, with markers at its organization's peers, that its disk is not old. */
package org.wuhollow.orderer.marker;
