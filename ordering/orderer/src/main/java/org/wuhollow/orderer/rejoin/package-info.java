/**
 * The parts of the rejoin rule that all consensus plugins share. An orderer cannot tell from its
 * own disk that the disk is old, so at every start it collects answers from the other orderers
 * before it votes or acknowledges. The plugins define the questions; this package decides when the
 * answers suffice. docs/reference/rejoin.md states the rule.
 */
package org.wuhollow.orderer.rejoin;
