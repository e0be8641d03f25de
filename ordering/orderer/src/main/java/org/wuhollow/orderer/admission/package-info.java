/** Decides which bundles an orderer accepts, and in which order they enter its lane. */
package org.wuhollow.orderer.admission;
