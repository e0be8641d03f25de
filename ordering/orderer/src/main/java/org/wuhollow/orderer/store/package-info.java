/**
 * An orderer's disk: a payload log, a header log that points into it, and a log of configuration
 * blocks. All of it can be fetched again from other orderers.
 */
package org.wuhollow.orderer.store;
