/** The directory, settings, monitoring and process context that peers and orderers share. */
package org.wuhollow.node;
