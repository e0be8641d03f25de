/** What a contract's author sees: the descriptor of a contract and the context of its functions. */
package org.wuhollow.contract;
