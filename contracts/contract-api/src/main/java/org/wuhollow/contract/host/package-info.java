/** The child process of an installed contract, and its messages. Contracts do not use it. */
package org.wuhollow.contract.host;
