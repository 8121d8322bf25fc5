package dev.cenotaph.client;

/** All that a client keeps for one store node. */
record Shard(Connection connection, Budget budget, WriteStream writes) {
  static Shard open(Connection connection, ClientOptions options) {
    Budget budget = new Budget(options);
    return new Shard(connection, budget, new WriteStream(connection, budget, options));
  }

  void close() {
    writes.close();
    connection.close();
  }
}
