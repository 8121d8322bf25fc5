package dev.cenotaph.core;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback ports for servers that tests start. A port looks free until its server has started, and
 * again while a test has it stopped. So each is reserved until this JVM ends, by holding the UDP
 * port of the same number, which keeps every other test JVM off it and leaves TCP to the server.
 */
public final class TestPorts {
  // Below the range that the system hands to outgoing connections, which respect no reservation.
  private static final int FIRST = Integer.getInteger("tests.firstPort", 21_000);
  private static final int PORTS = 4_000;

  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private TestPorts() {}

  public static int reserve() {
    return reserveFrom(FIRST + ThreadLocalRandom.current().nextInt(PORTS));
  }

  static synchronized int reserveFrom(int wanted) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    for (int tries = 0; tries < PORTS; tries++) {
      int port = FIRST + (wanted - FIRST + tries) % PORTS;
      try {
        RESERVATIONS.add(new DatagramSocket(port, loopback));
        new ServerSocket(port, 1, loopback).close();
        return port;
      } catch (IOException taken) {
        // The next may be free.
      }
    }
    throw new IllegalStateException("No port is free");
  }
}
