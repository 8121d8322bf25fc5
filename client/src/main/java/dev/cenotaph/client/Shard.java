package dev.cenotaph.client;

/** All that a client keeps for one store node. */
record Shard(Connection connection, Budget budget, WriteStream writes) {
  static Shard open(Connection connection, Ticker ticker, ClientOptions options) {
    Budget budget = new Budget(options);
    WriteStream writes = new WriteStream(connection, budget, ticker, options);
    ticker.add(writes::tick);
    return new Shard(connection, budget, writes);
  }

  void close() {
    writes.close();
    connection.close();
  }
}
