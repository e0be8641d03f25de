package org.wuhollow.peer.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.reference.Holder;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.InMemoryFileSystem;

class ReferenceIndexTest {
  private static final Path DIRECTORY = Path.of("/data/reference-index");
  private static final IndexOwner OWNER =
      new IndexOwner(IndexKind.REFERENCES, new Hash(1, 2, 3, 4), 7);
  private static final int HOLDERS_PER_BLOCK = 1_000;
  private static final int HOLDERS_PER_PAGE = 63;

  private final InMemoryFileSystem fileSystem = new InMemoryFileSystem();
  private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean areBlocksOnline = new AtomicBoolean();

  @AfterEach
  void checkFatalErrors() {
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void findsEveryHolderAcrossFlushesMergesAndARestart() throws Exception {
    try (RunIndex<Holder> index = openIndex(0)) {
      for (int height = 1; height <= 400; height++) {
        addBlocks(index, height, height);
        assertHolder(index, 1 + height / 2, height);
        assertHolder(index, height, height);
      }
      waitUntil(
          () ->
              listRunNames().stream()
                  .anyMatch(
                      name ->
                          name.startsWith("0".repeat(19) + "1-")
                              && HeightSpan.parseFileName(name).orElseThrow().last() > 200));
    }
    try (RunIndex<Holder> index = openIndex(400)) {
      for (int height = 1; height <= 400; height++) {
        for (Holder holder : createHolders(height).subList(0, 100)) {
          assertThat(Holder.findHolder(index, holder.key(), 400)).contains(holder);
        }
      }
      for (Holder unused : createHolders(401)) {
        assertThat(Holder.findHolder(index, unused.key(), 400)).isEmpty();
      }
      assertThat(Holder.findHolder(index, createHolder(300, 0).key(), 299)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 150_000})
  void filtersStayWithinTheirBudgetAndHideNoHolder(long maxFilterBytes) throws Exception {
    var runs = new RunDirectory<>(fileSystem, DIRECTORY, OWNER, Holder::read, maxFilterBytes);
    areBlocksOnline.set(true);
    // The filter of the first 100 blocks has 200,000 bytes, and a later one up to 131,000.
    try (var index = createIndex(runs, 100, List.of(this::fillGap))) {
      addBlocks(index, 101, 240);
      waitUntil(() -> index.findGap().isEmpty() && index.countFlushedEntries() > 220_000);

      for (int height = 1; height <= 240; height++) {
        for (Holder holder : createHolders(height).subList(0, 100)) {
          assertThat(Holder.findHolder(index, holder.key(), 240)).contains(holder);
        }
      }
      for (Holder unused : createHolders(241)) {
        assertThat(Holder.findHolder(index, unused.key(), 240)).isEmpty();
      }
      waitUntil(
          () -> {
            long loadedBytes = runs.sumLoadedFilterBytes();
            return loadedBytes >= maxFilterBytes / 2 && loadedBytes <= maxFilterBytes;
          });
    }
  }

  @Test
  void damagedPageIsReplacedAfterAStartWithoutAnySearch() throws Exception {
    try (RunIndex<Holder> index = openIndex(0)) {
      addBlocks(index, 1, 20);
    }
    try (FileHandle file =
        fileSystem.openForWriting(DIRECTORY.resolve(listRunNames().getFirst()))) {
      file.write(200L * PageFile.PAGE_BYTES, ByteBuffer.allocate(500));
    }

    try (RunIndex<Holder> index = openIndex(20)) {
      waitUntil(() -> index.findDamagedSpan().isPresent());
      areBlocksOnline.set(true);
      waitUntil(() -> index.findDamagedSpan().isEmpty());
      assertThat(countRefusedHolders(index, 20)).isZero();
    }
  }

  @Test
  void intactPagesOfADamagedRunAnswerWhileItsBlocksAreOffline() throws Exception {
    Path path = writeRun(20);
    flipBit(path, 200);

    for (int height = 20; height < 30; height++) {
      try (RunIndex<Holder> index = openIndex(height)) {
        assertThat(countRefusedHolders(index, height)).isEqualTo(HOLDERS_PER_PAGE);
        for (Holder unused : createHolders(99)) {
          assertThat(Holder.findHolder(index, unused.key(), height)).isEmpty();
        }
        waitUntil(() -> listRunNames().size() <= 6);
        assertThat(index.findGap()).isEmpty();
        addBlocks(index, height + 1, height + 1);
      }
      assertThat(fileSystem.exists(path)).isTrue();
    }

    var runs = new RunDirectory<>(fileSystem, DIRECTORY, OWNER, Holder::read, Long.MAX_VALUE);
    try (var index = createIndex(runs, 30, List.of(this::fillOneHeight))) {
      areBlocksOnline.set(true);
      waitUntil(() -> countRefusedHolders(index, 30) == 0);
    }
    assertThat(fileSystem.listNames(DIRECTORY)).isEqualTo(listRunNames());
  }

  @Test
  void runWithADamagedHeaderAnswersWhileItsBlocksAreOffline() throws Exception {
    Path path = writeRun(20);
    byte[] expected = readFile(path);
    flipBit(path, 0);

    try (RunIndex<Holder> index = openIndex(20)) {
      assertThat(countRefusedHolders(index, 20)).isZero();
      waitUntil(() -> Arrays.equals(readFile(path), expected));
    }
  }

  @Test
  void intactPagesOfATruncatedRunAnswerWhileItsBlocksAreOffline() throws Exception {
    Path path = writeRun(20);
    byte[] expected = readFile(path);
    try (FileHandle file = fileSystem.openForWriting(path)) {
      file.truncate(201L * PageFile.PAGE_BYTES + 7);
    }

    try (RunIndex<Holder> index = openIndex(20)) {
      assertThat(index.findGap()).isEmpty();
      assertThat(countRefusedHolders(index, 20))
          .isEqualTo(20 * HOLDERS_PER_BLOCK - 200 * HOLDERS_PER_PAGE);
      areBlocksOnline.set(true);
      waitUntil(() -> index.findDamagedSpan().isEmpty());
      assertThat(countRefusedHolders(index, 20)).isZero();
    }

    try (FileHandle file = fileSystem.openForWriting(path)) {
      file.truncate(expected.length - 2L * PageFile.PAGE_BYTES);
    }
    areBlocksOnline.set(false);
    try (RunIndex<Holder> index = openIndex(20)) {
      assertThat(countRefusedHolders(index, 20)).isZero();
      waitUntil(() -> Arrays.equals(readFile(path), expected));
    }
  }

  @Test
  void runOfAnEarlierReleaseGetsTheCopyOfItsHeader() throws Exception {
    Path path = writeRun(20);
    byte[] expected = readFile(path);
    assertThat(expected.length % PageFile.PAGE_BYTES).isPositive();
    try (FileHandle file = fileSystem.openForWriting(path)) {
      file.truncate(expected.length - expected.length % PageFile.PAGE_BYTES);
    }

    try (var _ = openIndex(20)) {
      waitUntil(() -> Arrays.equals(readFile(path), expected));
    }
  }

  @Test
  void damagedFilterIsRebuiltWithoutBlocks() throws Exception {
    Path path = writeRun(20);
    byte[] expected = readFile(path);
    flipBit(path, expected.length / PageFile.PAGE_BYTES - 2);

    try (RunIndex<Holder> index = openIndex(20)) {
      assertThat(countRefusedHolders(index, 20)).isZero();
      waitUntil(() -> Arrays.equals(readFile(path), expected));
    }
  }

  @Test
  void repairOfAFilterKeepsPreloadedHolders() throws Exception {
    var runs = new RunDirectory<>(fileSystem, DIRECTORY, OWNER, Holder::read, Long.MAX_VALUE);
    areBlocksOnline.set(true);
    assertThat(fillGap(new HeightSpan(0, 0), runs)).isTrue();
    runs.close();
    areBlocksOnline.set(false);
    Path path = DIRECTORY.resolve(listRunNames().getFirst());
    byte[] expected = readFile(path);
    flipBit(path, expected.length / PageFile.PAGE_BYTES - 1);
    byte[] damagedContent = readFile(path);

    try (RunIndex<Holder> index = openIndex(0)) {
      waitUntil(() -> !Arrays.equals(readFile(path), damagedContent));
      assertThat(readFile(path)).hasSameSizeAs(expected).isEqualTo(expected);
      assertHolder(index, 0, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void runIsUsedAgainOnceItsPageIsReadable(int page) throws Exception {
    Path path = writeRun(20);
    flipBitInEachCopy(path, page);

    try (RunIndex<Holder> index = openIndex(20)) {
      assertThat(countRefusedHolders(index, 20)).isPositive();
      assertThat(fileSystem.exists(path)).isTrue();
      flipBitInEachCopy(path, page);
      waitUntil(() -> countRefusedHolders(index, 20) == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void powerLossDuringARepairLosesNoIntactPage(int page) throws Exception {
    Random random = new Random(1);
    for (int operationCount = 0; operationCount < 60; operationCount++) {
      areBlocksOnline.set(true);
      Path path = writeRun(2);
      flipBitInEachCopy(path, page);
      byte[] damagedContent = readFile(path);
      var runs = new RunDirectory<>(fileSystem, DIRECTORY, OWNER, Holder::read, Long.MAX_VALUE);
      fileSystem.failAfterOperations(operationCount);
      try (var index = createIndex(runs, 2, List.of(this::fillOneHeight))) {
        waitUntil(() -> !fatalErrors.isEmpty() || countRefusedHolders(index, 2) == 0);
      } catch (IOException injectedFailure) {
        fatalErrors.add(injectedFailure);
      }
      fileSystem.crash(random);
      fatalErrors.clear();

      areBlocksOnline.set(false);
      if (fileSystem.exists(path) && Arrays.equals(readFile(path), damagedContent)) {
        flipBitInEachCopy(path, page);
      }
      try (RunIndex<Holder> index = openIndex(2)) {
        assertThat(countRefusedHolders(index, 2)).isZero();
      }
      fileSystem.deleteRecursively(DIRECTORY);
    }
  }

  @Test
  void reportsNoReferenceAsUnusedUntilAGapIsFilled() throws Exception {
    try (RunIndex<Holder> index = openIndex(0)) {
      addBlocks(index, 1, 5);
    }
    try (RunIndex<Holder> index = openIndex(20)) {
      addBlocks(index, 21, 22);
      assertThat(index.findGap()).contains(new HeightSpan(6, 20));
      assertIncomplete(index, 22);
      areBlocksOnline.set(true);
      waitUntil(() -> index.findGap().isEmpty());
      for (int height = 1; height <= 22; height++) {
        assertHolder(index, height, 22);
      }
    }
  }

  @Test
  void powerLossAtAnyOperationNeverFreesAReferenceOfTheFirstBlock() throws Exception {
    Random random = new Random(1);
    try (RunIndex<Holder> index = openIndex(0)) {
      addBlocks(index, 1, 1);
    }
    for (int height = 1; height < 60; height++) {
      // Block 1 is offline, so its holders survive only in runs, which these restarts also merge.
      try (var index =
          createIndex(
              new RunDirectory<>(fileSystem, DIRECTORY, OWNER, Holder::read, Long.MAX_VALUE),
              height,
              List.of((gap, runs) -> gap.first() > 1 && fillGap(gap, runs)))) {
        areBlocksOnline.set(true);
        waitUntil(() -> index.findGap().isEmpty());
        assertHolder(index, 1, height);
        assertThat(fatalErrors).isEmpty();
        fileSystem.failAfterOperations(random.nextInt(20));
        addBlocks(index, height + 1, height + 1);
      } catch (IOException injectedFailure) {
        fatalErrors.add(injectedFailure);
      }
      fileSystem.crash(random);
      fatalErrors.clear();
    }
  }

  @Test
  void damageToAnyPageNeverHidesAHolder() throws Exception {
    try (RunIndex<Holder> index = openIndex(0)) {
      addBlocks(index, 1, 1);
    }
    areBlocksOnline.set(true);
    Random random = new Random(1);
    long pageCount = new RunHeader(OWNER, HOLDERS_PER_BLOCK, HOLDERS_PER_BLOCK, 0).countPages();
    for (long page = 0; page < pageCount; page++) {
      try (FileHandle file =
          fileSystem.openForWriting(DIRECTORY.resolve(listRunNames().getFirst()))) {
        file.write(page * PageFile.PAGE_BYTES + random.nextInt(16), ByteBuffer.allocate(500));
      }
      try (RunIndex<Holder> index = openIndex(1)) {
        for (Holder holder : createHolders(1)) {
          waitUntil(
              () -> {
                try {
                  assertThat(Holder.findHolder(index, holder.key(), 1)).contains(holder);
                  return true;
                } catch (RunIndex.IncompleteException e) {
                  return false;
                }
              });
        }
      }
    }
  }

  @Test
  void refusesTheRunsOfAnotherOrganization() throws Exception {
    try (var runs =
        new RunDirectory<>(
            fileSystem,
            DIRECTORY,
            new IndexOwner(IndexKind.REFERENCES, OWNER.networkId(), 8),
            Holder::read)) {
      runs.addTable(new HeightSpan(1, 3), new EntryTable<>(IndexKind.REFERENCES, Holder::read));
    }
    try (RunIndex<Holder> index = openIndex(3)) {
      assertIncomplete(index, 3);
    }
  }

  @Test
  void acceptsBlocksAgainAfterTheLedgerLostThem() throws Exception {
    for (int height = 0; height < 6; height += 2) {
      try (RunIndex<Holder> index = openIndex(height)) {
        addBlocks(index, height + 1, height + 2);
      }
    }
    try (RunIndex<Holder> index = openIndex(1)) {
      assertThat(Holder.findHolder(index, createHolder(3, 0).key(), 1)).isEmpty();
      addBlocks(index, 2, 8);
    }
    try (RunIndex<Holder> index = openIndex(8)) {
      for (int height = 1; height <= 8; height++) {
        assertHolder(index, height, 8);
      }
    }
  }

  @Test
  void mergesKeepTheRunCountAndTheRewritesLogarithmic() {
    Random random = new Random(1);
    List<Long> sizes = new ArrayList<>();
    long addedCount = 0;
    long rewrittenCount = 0;
    for (int i = 0; i < 3_000; i++) {
      sizes.add(random.nextLong(30_000, 65_000));
      addedCount += sizes.getLast();
      for (List<Long> inputs =
              RunMaintainer.selectMergeInputs(IndexKind.REFERENCES, sizes, size -> size);
          !inputs.isEmpty();
          inputs = RunMaintainer.selectMergeInputs(IndexKind.REFERENCES, sizes, size -> size)) {
        long total = inputs.stream().mapToLong(size -> size).sum();
        inputs.clear();
        inputs.add(total);
        rewrittenCount += total;
      }
      assertThat(sizes).hasSizeLessThan(25);
    }
    assertThat(rewrittenCount).isLessThan(6 * addedCount);
  }

  private Path writeRun(int lastHeight) throws Exception {
    try (RunIndex<Holder> index = openIndex(0)) {
      addBlocks(index, 1, lastHeight);
    }
    return DIRECTORY.resolve(listRunNames().getFirst());
  }

  private void flipBitInEachCopy(Path path, long page) throws IOException {
    flipBit(path, page);
    if (page == 0) {
      flipBit(path, readFile(path).length / PageFile.PAGE_BYTES);
    }
  }

  private void flipBit(Path path, long page) throws IOException {
    try (FileHandle file = fileSystem.openForWriting(path)) {
      byte[] bytes = file.readBytes(page * PageFile.PAGE_BYTES, 1);
      bytes[0] ^= 1;
      file.write(page * PageFile.PAGE_BYTES, ByteBuffer.wrap(bytes));
      file.sync();
    }
  }

  private byte[] readFile(Path path) throws IOException {
    try (FileHandle file = fileSystem.openForReading(path)) {
      return file.readBytes(0, Math.toIntExact(file.getSize()));
    }
  }

  /** Asserts that each holder up to {@code lastHeight} is found unless its search is refused. */
  private static int countRefusedHolders(RunIndex<Holder> index, int lastHeight)
      throws InterruptedException {
    int refusedCount = 0;
    for (int height = 1; height <= lastHeight; height++) {
      for (Holder holder : createHolders(height)) {
        try {
          assertThat(Holder.findHolder(index, holder.key(), lastHeight)).contains(holder);
        } catch (RunIndex.IncompleteException _) {
          refusedCount++;
        }
      }
    }
    return refusedCount;
  }

  private RunIndex openIndex(long height) throws IOException {
    return createIndex(
        new RunDirectory<>(fileSystem, DIRECTORY, OWNER, Holder::read, Long.MAX_VALUE),
        height,
        List.of(this::fillGap));
  }

  private RunIndex<Holder> createIndex(
      RunDirectory<Holder> runs, long height, List<GapSource<Holder>> sources) {
    return new RunIndex<>(
        runs, new RecentEntries<>(height, runs::createTable), sources, () -> 0, fatalErrors::add);
  }

  private boolean fillOneHeight(HeightSpan gap, RunDirectory<Holder> runs)
      throws IOException, InterruptedException {
    return fillGap(new HeightSpan(gap.first(), gap.first()), runs);
  }

  private boolean fillGap(HeightSpan gap, RunDirectory<Holder> runs)
      throws IOException, InterruptedException {
    if (!areBlocksOnline.get()) {
      return false;
    }
    runs.addTables(
        gap,
        LongStream.rangeClosed(gap.first(), gap.last())
            .mapToObj(
                height -> {
                  var table = new EntryTable<>(IndexKind.REFERENCES, Holder::read);
                  createHolders(height).forEach(table::addEntry);
                  return table;
                })
            .iterator());
    return true;
  }

  private List<String> listRunNames() throws IOException {
    return fileSystem.listNames(DIRECTORY).stream().filter(name -> name.endsWith(".run")).toList();
  }

  private static void addBlocks(RunIndex<Holder> index, int firstHeight, int lastHeight)
      throws InterruptedException {
    for (long height = firstHeight; height <= lastHeight; height++) {
      EntryTable<Holder> holders = index.createTable();
      createHolders(height).forEach(holders::addEntry);
      index.addBlock(height, HOLDERS_PER_BLOCK, holders);
    }
  }

  private static void assertHolder(RunIndex<Holder> index, int holderHeight, int height)
      throws InterruptedException {
    Holder expected = createHolder(holderHeight, height % HOLDERS_PER_BLOCK);
    assertThat(Holder.findHolder(index, expected.key(), height)).contains(expected);
  }

  private static void assertIncomplete(RunIndex<Holder> index, long height) {
    assertThatThrownBy(() -> Holder.findHolder(index, new RunKey(0, 0), height))
        .isInstanceOf(RunIndex.IncompleteException.class);
  }

  private static List<Holder> createHolders(long height) {
    return IntStream.range(0, HOLDERS_PER_BLOCK).mapToObj(i -> createHolder(height, i)).toList();
  }

  private static Holder createHolder(long height, int index) {
    return new Holder(
        Holder.computeKey(ByteString.copyFromUtf8(height + "/" + index)),
        Versions.of(height, index),
        index % 2 == 0 ? ValidityFlag.VALID : ValidityFlag.REJECTED,
        -index,
        new Hash(height, index, -1, 5));
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime()).as("remaining timeout").isPositive();
      Thread.sleep(5);
    }
  }
}
