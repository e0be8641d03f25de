package org.wuhollow.orderer.marker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Keeps the markers that earlier processes left. It reads each holder before this process first
 * writes there, so that a disk can still be checked after votes and changes of epoch.
 */
final class MarkerReader implements MarkerClient {
  private final MarkerClient client;
  private final Map<Integer, OptionalMarker> answers = new HashMap<>();
  private final Set<Integer> askedIds = new HashSet<>();
  private final Set<Integer> writtenIds = new HashSet<>();
  private final Map<Integer, Long> markerEpochsByHolder = new HashMap<>();

  MarkerReader(MarkerClient client) {
    this.client = client;
  }

  /** Asks the holders whose answers are missing. The result also reflects later answers. */
  DiskCheck checkDisk(MarkerQuorums quorums, VoteMarker state) {
    for (int holderId : quorums.listHolderIds()) {
      OptionalMarker answer = answers.get(holderId);
      boolean mayChange =
          answer == null || (answer.getIsUnconfirmed() && !writtenIds.contains(holderId));
      if (mayChange && askedIds.add(holderId)) {
        readMarker(holderId, () -> askedIds.remove(holderId));
      } else if (answer != null
          && isConfirmedOnlyBefore(answer, state.getEpoch())
          && askedIds.add(holderId)) {
        renewAnswer(holderId, state.getEpoch());
      }
    }
    return new DiskCheck(quorums, state, answers);
  }

  private static boolean isConfirmedOnlyBefore(OptionalMarker answer, long epoch) {
    return answer.getConfirmedEpochCount() > 0 && answer.getConfirmedEpochCount() <= epoch;
  }

  /** The holder can extend its confirmation, and writes of earlier epochs refute no later state. */
  private void renewAnswer(int holderId, long epoch) {
    callHolder(
        holderId,
        OptionalMarker.getDefaultInstance(),
        response -> {
          askedIds.remove(holderId);
          if (response != null
              && VoteMarkers.isConfirmed(response, epoch)
              && response.getMarker().getEpoch() < epoch) {
            answers.computeIfPresent(
                holderId,
                (_, previous) ->
                    VoteMarkers.covers(response.getMarker(), previous.getMarker())
                        ? response
                        : previous);
          }
        });
  }

  /** Reads every holder again, so that the markers of this process count as earlier ones. */
  void discardAnswers() {
    answers.clear();
    writtenIds.clear();
  }

  @Override
  public void exchangeMarker(
      int holderId, OptionalMarker request, Consumer<@Nullable OptionalMarker> callback) {
    if (answers.containsKey(holderId)) {
      if (request.hasMarker()) {
        writtenIds.add(holderId);
      }
      callHolder(holderId, request, callback);
      return;
    }
    readMarker(
        holderId,
        () -> {
          if (answers.containsKey(holderId)) {
            exchangeMarker(holderId, request, callback);
          } else {
            callback.accept(null);
          }
        });
  }

  /** Returns the highest epoch that {@code holderId} has acknowledged to this process, or 0. */
  long getMarkerEpoch(int holderId) {
    return markerEpochsByHolder.getOrDefault(holderId, 0L);
  }

  private void callHolder(
      int holderId, OptionalMarker request, Consumer<@Nullable OptionalMarker> callback) {
    client.exchangeMarker(
        holderId,
        request,
        response -> {
          if (response != null) {
            markerEpochsByHolder.merge(holderId, request.getMarker().getEpoch(), Math::max);
          }
          callback.accept(response);
        });
  }

  private void readMarker(int holderId, Runnable onComplete) {
    callHolder(
        holderId,
        OptionalMarker.getDefaultInstance(),
        response -> {
          if (response != null && !writtenIds.contains(holderId)) {
            answers.put(holderId, response);
          }
          onComplete.run();
        });
  }
}
