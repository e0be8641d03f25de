/** The clock, disk and name resolution of a node that the chaos command launches. */
package org.wuhollow.chaos.node;
