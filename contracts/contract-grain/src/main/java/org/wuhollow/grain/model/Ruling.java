package org.wuhollow.grain.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members' votes on a disputed loan. No vote can be withdrawn, so its voter cannot invalidate
 * the others' transactions again and again.
 *
 * @param decision the latest one that had a majority, or null
 */
public record Ruling(@Nullable Decision decision, List<Vote> votes) {
  public static final Ruling NONE = new Ruling(null, List.of());

  /** Only BAR can be followed by another decision. */
  public enum Decision {
    BAR,
    LIFT,
    RELEASE
  }

  /** A member can vote for several decisions. */
  public record Vote(int voterId, Decision decision) {}

  public Ruling {
    votes = List.copyOf(votes);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeOptional(decision, writer::writeEnum);
    writer.writeList(
        votes,
        vote -> {
          writer.writeNumber(vote.voterId());
          writer.writeEnum(vote.decision());
        });
    return writer.toBytes();
  }

  public static Ruling decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    List<Decision> decisions = List.of(Decision.values());
    return new Ruling(
        reader.readOptional(() -> reader.readEnum(decisions)),
        reader.readList(() -> new Vote(reader.readInt(), reader.readEnum(decisions))));
  }
}
