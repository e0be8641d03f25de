/** Turns certified batches into consensus values, decisions into headers, and those into blocks. */
package org.wuhollow.orderer.assembly;
