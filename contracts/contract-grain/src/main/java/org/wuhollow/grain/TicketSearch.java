package org.wuhollow.grain;

import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Tickets;

/**
 * Finds a lot that version 1 of the contract stored under any spelling of a ticket. It walks the
 * warehouse's lot keys as a trie, and enters only the branches that can spell the ticket: its
 * significant characters in either case, with zeros and separators anywhere.
 */
final class TicketSearch {
  private static final String INSIGNIFICANT_CHARACTERS = "-.0_";
  private static final int MAX_SEEK_COUNT = 2_000;

  private final String lotPrefix;
  private final String ticket;
  private final String significantCharacters;
  private final BiFunction<String, String, Optional<String>> firstKeyFinder;
  private Predicate<String> spellingFilter = unused -> true;
  private int seekCount;

  /** {@code firstKeyFinder} returns the first key of a range. */
  TicketSearch(
      int warehouseId, String ticket, BiFunction<String, String, Optional<String>> firstKeyFinder) {
    this.lotPrefix = GrainKeys.buildLotKey(warehouseId, "");
    this.ticket = ticket;
    this.significantCharacters = Tickets.canonicalize(ticket).replace("0", "").replace("-", "");
    this.firstKeyFinder = firstKeyFinder;
  }

  /**
   * Skips the keys that {@code filter} refuses: a later version's key is not its lot's spelling.
   */
  Optional<String> findSpelling(Predicate<String> filter) {
    spellingFilter = filter;
    return findSpelling();
  }

  /** Returns the ticket as its lot's key spells it. */
  Optional<String> findSpelling() {
    String firstTicket = seekTicket("");
    return firstTicket == null ? Optional.empty() : searchBranch("", 0, firstTicket);
  }

  /** {@code firstTicket} is the first that starts with {@code prefix}. */
  private Optional<String> searchBranch(String prefix, int matchedCount, String firstTicket) {
    if (Tickets.isSameTicket(firstTicket, ticket) && spellingFilter.test(firstTicket)) {
      return Optional.of(firstTicket);
    }
    String ceiling = firstTicket;
    for (char character : listNextCharacters(matchedCount)) {
      String branch = prefix + character;
      boolean isSignificant = INSIGNIFICANT_CHARACTERS.indexOf(character) < 0;
      if (isSignificant && !canStartSpelling(branch)) {
        continue;
      }
      if (ceiling.compareTo(branch) < 0) {
        ceiling = seekTicket(branch);
      }
      if (ceiling == null) {
        break;
      }
      if (ceiling.startsWith(branch)) {
        Optional<String> found =
            searchBranch(branch, matchedCount + (isSignificant ? 1 : 0), ceiling);
        if (found.isPresent()) {
          return found;
        }
      }
    }
    return Optional.empty();
  }

  /**
   * {@code prefix} ends with a significant character, so later ones only extend its canonical form.
   */
  private boolean canStartSpelling(String prefix) {
    String canonicalPrefix = Tickets.canonicalizeSeparators(prefix);
    return Tickets.canonicalizeSeparators(ticket).startsWith(canonicalPrefix);
  }

  private SortedSet<Character> listNextCharacters(int matchedCount) {
    SortedSet<Character> characters = new TreeSet<>();
    INSIGNIFICANT_CHARACTERS.chars().forEach(character -> characters.add((char) character));
    if (matchedCount < significantCharacters.length()) {
      char next = significantCharacters.charAt(matchedCount);
      characters.add(next);
      characters.add(Character.toLowerCase(next));
    }
    return characters;
  }

  private @Nullable String seekTicket(String start) {
    if (++seekCount > MAX_SEEK_COUNT) {
      throw new ContractRejection(
          "the search for other spellings of ticket "
              + ticket
              + " needs more than "
              + MAX_SEEK_COUNT
              + " seeks");
    }
    return firstKeyFinder
        .apply(lotPrefix + start, GrainKeys.buildPrefixEnd(lotPrefix))
        .map(key -> key.substring(lotPrefix.length()))
        .orElse(null);
  }
}
