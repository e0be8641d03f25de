/** Forms a network from the public files of its members, and changes its configuration. */
package org.wuhollow.governance;
