package org.wuhollow.peer.index;

import java.util.Iterator;

/** Terms in ascending order, each with distinct postings in ascending unsigned order. */
interface PostingSource {
  /** The postings are decoded only when they are iterated. */
  record Term(String name, Iterable<byte[]> postings) {}

  /** Returns the terms from {@code firstName} on. */
  Iterator<Term> iterateTerms(String firstName);
}
