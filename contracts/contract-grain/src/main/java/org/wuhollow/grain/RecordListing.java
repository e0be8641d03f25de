package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.wuhollow.grain.model.ConsentStatus;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.TermsStatus;
import org.wuhollow.grain.model.Withdrawal;

/**
 * Under which members a loan, credit, shipment or request is listed, and in which order.
 *
 * <pre>
 * record/TYPE/MEMBER/SCOPE/PHASE/      SCOPE is "*" or one customer
 * due/TYPE/MEMBER/SCOPE/PHASE/TIME     the same by maturity or expiry
 * name/TYPE/TEXT                       the name in lower case, from the start of each word on
 * </pre>
 *
 * @param phases those that the record's status can be in, since other keys decide that too
 * @param dueMs empty for a record without a maturity or an expiry
 */
record RecordListing(List<Party> parties, List<Phase> phases, OptionalLong dueMs) {
  /** Separates the few records that are in progress from the many that have ended. */
  enum Phase {
    ANY,
    REQUESTED,
    OPEN
  }

  static final List<String> SEARCHED_TYPES = List.of("shipment", "loan-terms", "credit-terms");
  private static final int MAX_WORD_COUNT = 8;
  private static final Pattern WORD = Pattern.compile("[a-z]+|[1-9][0-9]*|(?<![0-9])0");

  /** Throws {@link IllegalArgumentException} for a malformed record. */
  static Optional<RecordListing> find(KeySegments key, byte[] value) {
    if (!key.hasOneName()) {
      throw new IllegalArgumentException("a key of type " + key.getType() + " is malformed");
    }
    Party issuer = Party.ofMember(key.getOrganizationId(1));
    return switch (key.getType()) {
      case "shipment" -> Optional.of(ofShipment(issuer, Shipment.decode(value)));
      case "loan-terms" -> {
        LoanTerms terms = LoanTerms.decode(value);
        yield Optional.of(
            ofTerms(terms.status(), terms.maturityMs(), issuer, key.toLoanId().getBorrower(terms)));
      }
      case "credit-terms" -> {
        CreditTerms terms = CreditTerms.decode(value);
        CreditId id = key.toCreditId();
        yield Optional.of(
            ofTerms(
                terms.status(),
                terms.expiryMs(),
                issuer,
                id.getApplicant(terms),
                id.getBeneficiary(terms)));
      }
      case "correction" -> {
        Correction correction = Correction.decode(value);
        yield ofRequest(key, correction.customer(), correction.status() == ConsentStatus.REQUESTED);
      }
      case "reversal" -> {
        Reversal reversal = Reversal.decode(value);
        yield ofRequest(key, reversal.customer(), reversal.status() == ConsentStatus.REQUESTED);
      }
      case "withdrawal" -> {
        Withdrawal withdrawal = Withdrawal.decode(value);
        yield ofRequest(
            key, withdrawal.customer(), withdrawal.status() == Withdrawal.Status.REQUESTED);
      }
      default -> Optional.empty();
    };
  }

  private static RecordListing ofShipment(Party shipper, Shipment shipment) {
    Holding holding = shipment.holding();
    List<Party> parties = new ArrayList<>(List.of(shipper, holding.getHolder()));
    IntStream.of(holding.bankId(), shipment.origin().warehouseId(), shipment.destinationId())
        .filter(id -> id != 0)
        .forEach(id -> parties.add(Party.ofMember(id)));
    List<Phase> phases =
        switch (holding.status()) {
          case REQUESTED -> List.of(Phase.ANY, Phase.REQUESTED);
          case LIVE, PRESENTED -> List.of(Phase.ANY, Phase.OPEN);
          default -> List.of(Phase.ANY);
        };
    return new RecordListing(parties, phases, OptionalLong.empty());
  }

  private static RecordListing ofTerms(TermsStatus status, long dueMs, Party... parties) {
    List<Phase> phases =
        switch (status) {
          case UNTRACKED, CONFIRMED -> List.of(Phase.values());
          case REQUESTED -> List.of(Phase.ANY, Phase.REQUESTED);
          case OPEN -> List.of(Phase.ANY, Phase.OPEN);
          case WITHDRAWN, DECLINED, PAID -> List.of(Phase.ANY);
        };
    return new RecordListing(List.of(parties), phases, OptionalLong.of(dueMs));
  }

  private static Optional<RecordListing> ofRequest(
      KeySegments key, String customer, boolean isPending) {
    return Optional.of(
        new RecordListing(
            List.of(
                Party.ofMember(key.getOrganizationId(1)),
                new Party(key.getOrganizationId(2), customer)),
            isPending ? List.of(Phase.ANY, Phase.REQUESTED) : List.of(Phase.ANY),
            OptionalLong.empty()));
  }

  /** {@code customer} is empty for all records of the member. */
  static String buildTerm(String type, int memberId, String customer, Phase phase) {
    return "record/" + buildPath(type, memberId, customer, phase);
  }

  static String buildDuePrefix(String type, int memberId, String customer, Phase phase) {
    return "due/" + buildPath(type, memberId, customer, phase);
  }

  static String buildNamePrefix(String type, String text) {
    return "name/" + type + "/" + text.toLowerCase(Locale.ROOT);
  }

  private static String buildPath(String type, int memberId, String customer, Phase phase) {
    return type
        + "/"
        + memberId
        + "/"
        + (customer.isEmpty() ? "*" : CustomerScope.buildSegment(customer))
        + "/"
        + phase
        + "/";
  }

  void addTerms(KeySegments key, Consumer<String> terms) {
    Set<Party> listed = new LinkedHashSet<>();
    for (Party party : parties) {
      listed.add(Party.ofMember(party.memberId()));
      if (GrainArguments.isIdentifier(party.customer())) {
        listed.add(party);
      }
    }
    String type = key.getType();
    for (Party party : listed) {
      for (Phase phase : phases) {
        terms.accept(buildTerm(type, party.memberId(), party.customer(), phase));
        dueMs.ifPresent(
            timeMs ->
                terms.accept(
                    TimeTerms.buildTerm(
                        buildDuePrefix(type, party.memberId(), party.customer(), phase), timeMs)));
      }
    }
    if (SEARCHED_TYPES.contains(type) && GrainArguments.isIdentifier(key.getName())) {
      String name = key.getName().toLowerCase(Locale.ROOT);
      IntStream.concat(IntStream.of(0), WORD.matcher(name).results().mapToInt(MatchResult::start))
          .distinct()
          .limit(MAX_WORD_COUNT)
          .forEach(index -> terms.accept(buildNamePrefix(type, name.substring(index))));
    }
  }

  /** A record is a member's own unless it names one of its customers. */
  boolean isInScope(int memberId, CustomerScope scope) {
    List<String> customers =
        parties.stream()
            .filter(party -> party.memberId() == memberId && !party.customer().isEmpty())
            .map(Party::customer)
            .toList();
    return customers.isEmpty()
        ? scope.includes("") && parties.contains(Party.ofMember(memberId))
        : customers.stream().anyMatch(scope::includes);
  }
}
