package org.wuhollow.core.block;

import com.google.protobuf.UnknownFieldSet;
import java.util.Comparator;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;

/** The partial order of vote markers. A later epoch supersedes everything of an earlier one. */
public final class VoteMarkers {
  private static final Comparator<VoteMarker> POSITION_ORDER =
      Comparator.comparingLong(VoteMarker::getPositionView)
          .thenComparingLong(VoteMarker::getPositionSequence);

  private VoteMarkers() {}

  public static VoteMarker create(long epoch, long view, long positionView, long positionSequence) {
    return VoteMarker.newBuilder()
        .setEpoch(epoch)
        .setView(view)
        .setPositionView(positionView)
        .setPositionSequence(positionSequence)
        .build();
  }

  /** Returns whether a disk in {@code state} has forgotten nothing of {@code marker}. */
  public static boolean covers(VoteMarker state, VoteMarker marker) {
    if (state.getEpoch() != marker.getEpoch()) {
      return state.getEpoch() > marker.getEpoch();
    }
    return state.getView() >= marker.getView() && POSITION_ORDER.compare(state, marker) >= 0;
  }

  /** Returns what a holder of {@code stored} holds after {@code request}. */
  public static OptionalMarker applyRequest(OptionalMarker stored, OptionalMarker request) {
    if (!request.hasMarker()) {
      return stored;
    }
    boolean isFirstMarker = !isConfirmed(stored, request.getMarker().getEpoch());
    VoteMarker raised = merge(stored.getMarker(), request.getMarker());
    VoteMarker marker = isFirstMarker ? merge(raised, request.getInitialMarker()) : raised;
    boolean isProvisional =
        request.getMarker().getIsProvisional()
            && (isFirstMarker || stored.getMarker().getIsProvisional());
    // Unknown fields would let the sender make the holder store any amount of data.
    return OptionalMarker.newBuilder()
        .setMarker(
            marker.toBuilder()
                .setIsProvisional(isProvisional)
                .setUnknownFields(UnknownFieldSet.getDefaultInstance()))
        .build();
  }

  /** Returns whether {@code stored} covers all that its holder acknowledged up to {@code epoch}. */
  public static boolean isConfirmed(OptionalMarker stored, long epoch) {
    return stored.hasMarker()
        && (!stored.getIsUnconfirmed() || epoch < stored.getConfirmedEpochCount())
        && (!stored.getMarker().getIsProvisional() || stored.getMarker().getEpoch() >= epoch);
  }

  /** Returns the lowest marker that covers both. */
  public static VoteMarker merge(VoteMarker first, VoteMarker second) {
    if (covers(first, second)) {
      return first;
    }
    if (covers(second, first)) {
      return second;
    }
    return first.getView() > second.getView()
        ? second.toBuilder().setView(first.getView()).build()
        : first.toBuilder().setView(second.getView()).build();
  }
}
