package org.wuhollow.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.submission.Collector;
import org.wuhollow.client.internal.submission.CollectorSession;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/** Runs a real collector in a fake peer, on an event loop that pauses and dies with the peer. */
final class FakeCollectorHost implements EventLoop {
  final FakePeer peer;

  /** Changes each request before the collector gets it. Null loses the request. */
  UnaryOperator<SessionRequest> requestFilter = request -> request;

  int collectedCount;

  private final SimulatedEventLoop loop;
  private final Collector collector;
  private final Map<FakeNode<SessionRequest, SessionResponse>.Session, CollectorSession> sessions =
      new HashMap<>();
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private boolean isPaused;

  FakeCollectorHost(FakeNetwork network, int peerId) {
    loop = network.loop;
    peer = network.getPeer(peerId);
    collector =
        new Collector(
            this,
            network,
            TestConfigurations.GENESIS,
            "member" + peerId / 10,
            new SplittableRandom(peerId));
    peer.collectorEndpoint = this::receiveRequest;
  }

  private void receiveRequest(
      SessionRequest received, FakeNode<SessionRequest, SessionResponse>.Session session) {
    SessionRequest request = requestFilter.apply(received);
    if (request != null) {
      collectedCount += request.getCollect().getEndorse().getProposalsCount();
      sessions
          .computeIfAbsent(
              session, _ -> collector.openSession(update -> session.respond(update.build())))
          .receiveRequest(request, () -> {});
    }
  }

  void kill() {
    isPaused = true;
    peer.kill();
  }

  /** The collector gets the requests of the pause when it resumes. */
  void pause() {
    isPaused = true;
  }

  void resume() {
    isPaused = false;
    deferredTasks.forEach(this::execute);
    deferredTasks.clear();
  }

  @Override
  public long getTimeMs() {
    return loop.getTimeMs();
  }

  @Override
  public long getWallClockMs() {
    return loop.getWallClockMs();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    var isCancelled = new AtomicBoolean();
    Runnable guardedTask =
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        };
    loop.schedule(
        delayMs,
        () -> {
          if (isPaused) {
            deferredTasks.add(guardedTask);
          } else {
            guardedTask.run();
          }
        });
    return () -> isCancelled.set(true);
  }

  @Override
  public void executeOnWorker(Runnable work, Runnable continuation) {
    throw new AssertionError("a collector signs nothing");
  }

  @Override
  public void executeCallback(Runnable callback) {
    throw new AssertionError("a collector runs no application code");
  }
}
