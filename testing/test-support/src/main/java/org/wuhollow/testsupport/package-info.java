/** Fakes and fixtures that the tests of several modules share. Not part of the distribution. */
package org.wuhollow.testsupport;
