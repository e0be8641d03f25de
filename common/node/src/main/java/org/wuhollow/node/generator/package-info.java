/** Creates a whole network in one directory. One party then holds every key, as suits a test. */
package org.wuhollow.node.generator;
