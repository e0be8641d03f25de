/** The position of the chain: what the last block leaves for the assembly of the next. */
package org.wuhollow.orderer.chain;
