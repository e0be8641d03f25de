package org.wuhollow.peer.validate;

/** What stage 1 makes of a transaction: a verdict if it fails, and otherwise a candidate. */
sealed interface StatelessOutcome permits Verdict, Candidate {}
