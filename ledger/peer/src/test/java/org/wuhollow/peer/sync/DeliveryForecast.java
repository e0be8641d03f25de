package org.wuhollow.peer.sync;

import java.util.List;

/** Prints a simulation's measurements. Arguments: organization count, median CPU speed, seed. */
final class DeliveryForecast {
  private DeliveryForecast() {}

  public static void main(String[] arguments) {
    var network =
        new DeliverySimulation(Integer.parseInt(arguments[0]), Long.parseLong(arguments[2]));
    network.drawSpeeds(Double.parseDouble(arguments[1]));
    network.isRootWindowUnscaled = List.of(arguments).contains("--root-loop");
    network.isBackpressureCountedAsWaiting = List.of(arguments).contains("--source-loop");
    network.runIdleStart();
    network.events.runFor(10_000);
    System.out.println("steady " + network.measureFor(40_000));
    network.peers.stream()
        .filter(_ -> network.random.nextDouble() < 0.05)
        .forEach(peer -> peer.stop(true));
    System.out.println("power-loss " + network.measureFor(20_000));
    network.restartStoppedPeers();
    System.out.println("restart " + network.measureFor(30_000));
  }
}
