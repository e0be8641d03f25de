package org.wuhollow.peer.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.reference.Holder;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReadReferencePagesRequest;
import org.wuhollow.protocol.ReferencePages;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Mutates a run of the reference index, on disk and on its way from another peer. */
class ReferenceRunFuzzTest {
  private static final Path DIRECTORY = Path.of("/reference-index");
  private static final HeightSpan SPAN = new HeightSpan(1, 9);
  private static final Path FILE = DIRECTORY.resolve(SPAN.toFileName());
  private static final IndexOwner OWNER =
      new IndexOwner(IndexKind.REFERENCES, new Hash(1, 2, 3, 4), 1);

  private final Random random = new Random(1);
  private final ByteMutator mutator = new ByteMutator(random);
  private final List<Holder> holders =
      IntStream.range(0, 100).mapToObj(ReferenceRunFuzzTest::createHolder).toList();
  private ByteString content;

  @BeforeEach
  void encodeContent() {
    content = encodeRun(SPAN);
  }

  private ByteString encodeRun(HeightSpan span) {
    var disk = new InMemoryFileSystem();
    var table = new EntryTable<>(IndexKind.REFERENCES, Holder::read);
    holders.forEach(table::addEntry);
    try (var runs = new RunDirectory<>(disk, DIRECTORY, OWNER, Holder::read)) {
      runs.addTable(span, table);
      return ByteString.copyFrom(runs.listRuns().getFirst().readPages(0, PageFile.BATCH_PAGES));
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void mutatedFileGivesTheStoredHoldersOrIsDamaged() {
    int refusalCount =
        mutator.countRefusals(
            content,
            300,
            mutated -> {
              var disk = new InMemoryFileSystem();
              try (FileHandle file = createFile(disk)) {
                file.write(0, mutated.asReadOnlyByteBuffer());
              }
              try (var runs = new RunDirectory<>(disk, DIRECTORY, OWNER, Holder::read)) {
                runs.listRuns().forEach(IndexRun::loadFilter);
                runs.listRuns().forEach(this::assertHasAllHolders);
              }
            },
            DamagedRunException.class);

    assertThat(refusalCount).isPositive();
  }

  @Test
  void mutatedPageWithACorrectChecksumIsReadOrRemoved() throws Exception {
    int readCount = 0;
    int iterationCount = ByteMutator.scaleIterationCount(300);
    for (int i = 0; i < iterationCount; i++) {
      byte[] pages = content.toByteArray();
      int pageOffset = PageFile.PAGE_BYTES * random.nextInt(pages.length / PageFile.PAGE_BYTES);
      mutator.mutateRange(pages, pageOffset, IndexKind.REFERENCES.entryBytes);
      var disk = new InMemoryFileSystem();
      try (var file = new PageFile(disk, FILE, createFile(disk), SPAN)) {
        file.writePages(0, ByteBuffer.wrap(pages));
      }
      try (var runs = new RunDirectory<>(disk, DIRECTORY, OWNER, Holder::read)) {
        for (IndexRun run : runs.listRuns()) {
          run.loadFilter();
          holders.forEach(holder -> run.findEntry(holder.key(), Holder::read));
          runs.addMergedRun(new HeightSpan(1, 10), List.of(run), RunWriter.Pacer.NONE);
          readCount++;
        }
      }
    }
    assertThat(readCount).isStrictlyBetween(0, iterationCount);
  }

  @Test
  void mutatedResponseAddsTheSourcesRunOrNone() {
    ReferencePages fields = createResponse(SPAN, content).toBuilder().clearPages().build();
    List<HeightSpan> copiedSpans = new ArrayList<>();
    mutator.countRefusals(
        fields.toByteString(),
        600,
        mutated -> {
          ReferencePages response =
              (random.nextBoolean() ? ReferencePages.parseFrom(mutated) : fields)
                  .toBuilder()
                      .setPages(random.nextBoolean() ? mutator.mutateBytes(content) : content)
                      .build();
          try (var runs =
              new RunDirectory<>(new InMemoryFileSystem(), DIRECTORY, OWNER, Holder::read)) {
            new OrganizationPeerSource<Holder>(
                    new ScriptedPeer(_ -> response), IndexKind.REFERENCES, (_, _) -> true)
                .copyLaterRuns(runs, () -> Long.MAX_VALUE);
            for (IndexRun run : runs.listRuns()) {
              assertHasAllHolders(run);
              copiedSpans.add(run.getSpan());
            }
          }
        },
        InvalidProtocolBufferException.class);

    assertThat(copiedSpans).containsOnly(SPAN);
  }

  @Test
  void copyEndsAtTheLastHeightAlthoughTheSourceKeepsAddingRuns() throws Exception {
    var peer =
        new ScriptedPeer(
            request -> {
              assertThat(request.getHeight()).isLessThan(100);
              var span = new HeightSpan(request.getHeight(), request.getHeight() + 9);
              return createResponse(span, encodeRun(span));
            });
    try (var runs = new RunDirectory<>(new InMemoryFileSystem(), DIRECTORY, OWNER, Holder::read)) {
      new OrganizationPeerSource<Holder>(peer, IndexKind.REFERENCES, (_, _) -> true)
          .copyLaterRuns(runs, () -> 25);

      assertThat(runs.listRuns().getLast().getSpan().last()).isEqualTo(29);
    }
  }

  private static ReferencePages createResponse(HeightSpan span, ByteString pages) {
    return ReferencePages.newBuilder()
        .setFirstHeight(span.first())
        .setLastHeight(span.last())
        .setPageCount(pages.size() / PageFile.PAGE_BYTES)
        .setPages(pages)
        .build();
  }

  private void assertHasAllHolders(IndexRun run) {
    assertThat(holders.stream().map(holder -> run.findEntry(holder.key(), Holder::read)))
        .isEqualTo(holders);
  }

  private static FileHandle createFile(InMemoryFileSystem disk) throws IOException {
    disk.createDirectories(DIRECTORY);
    return disk.openForWriting(FILE);
  }

  private static Holder createHolder(int index) {
    return new Holder(
        Holder.computeKey(ByteString.copyFromUtf8("reference" + index)),
        Versions.of(1, index),
        ValidityFlag.VALID,
        index,
        new Hash(index, 0, 0, 0));
  }

  private record ScriptedPeer(Function<ReadReferencePagesRequest, ReferencePages> responses)
      implements OrganizationPeers {
    @Override
    public List<NodeDefinition> listPeers() {
      return List.of(NodeDefinition.getDefaultInstance());
    }

    @Override
    public boolean readPages(
        NodeDefinition peer,
        int requestCount,
        IntFunction<ReadReferencePagesRequest> requests,
        OrganizationPeers.ResponseConsumer consumer)
        throws IOException {
      for (int index = 0; index < requestCount; index++) {
        consumer.acceptResponse(index, responses.apply(requests.apply(index)));
      }
      return true;
    }

    @Override
    public void closeConnections() {}
  }
}
