package org.wuhollow.client;

import java.util.List;

/** Where an operation spent its time, summed over all its transactions. */
public interface OperationTrace {
  /** An operation is in exactly one stage from its submission to its outcome. */
  enum Stage {
    /** Waits for the in-flight limit, or for its minimum height. */
    ADMISSION,
    /** Waits for the bundling window to close. */
    BUNDLING,
    SIGNING,
    /**
     * Waits for the result from the client's organization, and for its endorsement if no other is
     * needed.
     */
    EXECUTION,
    /** Has asked other organizations, and waits for the last endorsement. */
    ENDORSEMENT,
    /** Is fully endorsed, and waits for the rest of its bundle. */
    STRAGGLERS,
    /** Waits for an orderer to accept the bundle. */
    SUBMISSION,
    /** Waits for ordering, delivery, validation and the notification. */
    COMMIT,
    /** Waits for a retry. */
    BACKOFF
  }

  enum Event {
    /** An endorsement request went to a further peer, because one was slow or had failed. */
    HEDGE,
    /** The verdict was later than usual, so a second peer was asked for it. */
    WATCH_HEDGE,
    /** The bundle went to a further orderer. */
    RESUBMISSION,
    /** The operation ran again after a conflict or a busy key. */
    CONFLICT,
    /** The operation ran again for any other reason. */
    RETRY
  }

  int getDurationMs(Stage stage);

  int getCount(Event event);

  /** Returns the stage of the longest uninterrupted wait. */
  Stage getLongestWaitStage();

  /**
   * Returns the names of the nodes behind that wait: the peer that was asked first, the orderer, or
   * for {@link Stage#COMMIT} the orderer and the peer that sent the verdict.
   */
  List<String> getLongestWaitNodes();
}
