package dev.cenotaph.store.replica;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.data.ValueFolder;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.replication.Follower;
import dev.cenotaph.store.replication.ServedMark;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** A replica's open data together with its follower, on a real thread, files and connection. */
final class ReplicaIncarnation implements Closeable {
  private final ThreadLoop loop = new ThreadLoop("follower");
  private final ValueFiles files;
  private final ServedMark served;
  private final StoreIncarnation store;
  private final GrpcPrimaryLink link;
  private final Follower follower;

  ReplicaIncarnation(CopyContext context, ServedMark served) throws IOException {
    this.served = served;
    Path received = context.layout().log().resolve("received");
    files = new ValueFiles(new FolderDisk(received), new ValueFolder(received));
    store = new StoreIncarnation(context, new ReceivedFiles(files, context.data()));
    link = new GrpcPrimaryLink(context, store, loop);
    follower = new Follower(loop, link, store, files, served, context.data()::keep);
    link.onTurn(follower::primaryChanged);
    follower.start();
  }

  StoreIncarnation store() {
    return store;
  }

  GrpcPrimaryLink link() {
    return link;
  }

  Follower follower() {
    return follower;
  }

  /** Removes the side files that the engine has taken in. */
  void tidy() {
    files.deleteThrough(store.applier().offset());
  }

  @Override
  public void close() throws IOException {
    follower.stop();
    link.close();
    loop.close();
    store.close();
    Io.checked(() -> served.closed(store));
  }
}
