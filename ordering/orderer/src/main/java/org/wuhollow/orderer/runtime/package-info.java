/** What the orderer's core takes from outside: time, threads, signatures, messaging and limits. */
package org.wuhollow.orderer.runtime;
