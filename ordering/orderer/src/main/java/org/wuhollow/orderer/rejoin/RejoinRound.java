package org.wuhollow.orderer.rejoin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the answers to one question of a rejoining orderer, and decides when they suffice. It
 * does no I/O and reads no clock. Not thread-safe.
 *
 * @param <T> the plugin's part of an answer
 */
public final class RejoinRound<T> {
  private final List<Integer> otherOrdererIds;
  private final int requiredAnswerCount;
  private final long nonce;
  private final Map<Integer, RejoinAnswer<T>> answers = new TreeMap<>();

  /**
   * Starts a round without answers.
   *
   * @param ordererIds all orderers of the epoch, including {@code localOrdererId}
   * @param quorumSize the number of votes that decides a value
   * @param byzantineCount the number of orderers that may lie; 0 under crash faults
   * @param nonce a random number that no earlier round of this orderer used, in any process
   */
  public RejoinRound(
      int localOrdererId,
      Collection<Integer> ordererIds,
      int quorumSize,
      int byzantineCount,
      long nonce) {
    this.otherOrdererIds = ordererIds.stream().filter(id -> id != localOrdererId).sorted().toList();
    // Any set of this size contains a correct member of every quorum.
    this.requiredAnswerCount = ordererIds.size() - quorumSize + 1 + byzantineCount;
    this.nonce = nonce;
  }

  public int getRequiredAnswerCount() {
    return requiredAnswerCount;
  }

  public long getNonce() {
    return nonce;
  }

  /**
   * Records an answer, replacing an earlier one from the same orderer.
   *
   * @return false if {@code answerNonce} is from another round or {@code senderId} is not one of
   *     the other orderers
   */
  public boolean addAnswer(int senderId, long answerNonce, RejoinAnswer<T> answer) {
    if (answerNonce != nonce || !otherOrdererIds.contains(senderId)) {
      return false;
    }
    answers.put(senderId, answer);
    return true;
  }

  /**
   * Returns whether the answers suffice. They do if enough established orderers answered. Otherwise
   * all must answer, because two old disks could confirm each other; and then either enough disks
   * survived to cover every quorum, or the epoch is new.
   *
   * @param localAnswer what the local orderer would answer to the same question
   */
  public boolean isComplete(RejoinAnswer<T> localAnswer) {
    if (otherOrdererIds.isEmpty() || isConfirmedByOthers()) {
      return true;
    }
    if (!haveAllAnswered()) {
      return false;
    }
    List<RejoinAnswer<T>> allAnswers = new ArrayList<>(answers.values());
    allAnswers.add(localAnswer);
    long survivingDiskCount =
        allAnswers.stream()
            .filter(answer -> answer.rejoinStatus() != RejoinStatus.DISK_LOST)
            .count();
    return survivingDiskCount >= requiredAnswerCount
        || allAnswers.stream().noneMatch(RejoinAnswer::provesDecision);
  }

  /** Returns whether enough established orderers answered, so that no old disk can matter. */
  public boolean isConfirmedByOthers() {
    return countEstablished() >= requiredAnswerCount;
  }

  /** Returns whether the answers and a current local disk together show every decision. */
  public boolean isCompleteWithLocalDisk() {
    return countEstablished() + 1 >= requiredAnswerCount;
  }

  public boolean haveAllAnswered() {
    return answers.size() == otherOrdererIds.size();
  }

  private long countEstablished() {
    return answers.values().stream().filter(RejoinRound::isEstablished).count();
  }

  /** Returns the contents of the other orderers' answers, in ascending order of orderer ID. */
  public List<T> getContents() {
    return answers.values().stream().map(RejoinAnswer::content).toList();
  }

  /** Returns the orderers to ask again: those whose answer is absent or may yet count for more. */
  public List<Integer> getMissingOrdererIds() {
    return otherOrdererIds.stream()
        .filter(id -> !answers.containsKey(id) || !isEstablished(answers.get(id)))
        .toList();
  }

  /**
   * Returns the orderers that status reports as the cause of the wait: those that have not
   * answered, or if all have and that does not suffice, those that lost their disks.
   */
  public List<Integer> getWaitingForOrdererIds(RejoinAnswer<T> localAnswer) {
    List<Integer> silentIds =
        otherOrdererIds.stream().filter(id -> !answers.containsKey(id)).toList();
    if (!silentIds.isEmpty() || isComplete(localAnswer)) {
      return silentIds;
    }
    return answers.entrySet().stream()
        .filter(entry -> entry.getValue().rejoinStatus() == RejoinStatus.DISK_LOST)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean isEstablished(RejoinAnswer<?> answer) {
    return answer.rejoinStatus() == RejoinStatus.ESTABLISHED;
  }
}
