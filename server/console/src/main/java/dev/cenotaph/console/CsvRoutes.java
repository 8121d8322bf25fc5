package dev.cenotaph.console;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.intake.SafeCsv;
import dev.cenotaph.intake.SubjectFile;
import dev.cenotaph.intake.SubjectFile.Hints;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lends the command line's CSV rules to a browser. Neither call reads or changes any state. */
public final class CsvRoutes implements Consumer<Routes> {
  private static final int FILE_BYTES = 16 << 20;
  private static final int FILE_LINES = 200_000;

  /** A file takes several times its size in heap, which the fence log needs more. */
  private final Semaphore reading = new Semaphore(1);

  record Table(@Nullable List<String> columns, @Nullable List<List<String>> rows) {}

  @Override
  public void accept(Routes routes) {
    routes.post("/v1/csv/read", this::read, Role.OPERATOR);
    routes.post("/v1/csv/write", CsvRoutes::write, Role.OPERATOR, Role.AUDITOR);
  }

  private void read(Context context) throws IOException {
    // The file comes first, so that a slow sender keeps no one else out.
    byte[] file = Bodies.bytes(context, FILE_BYTES);
    if (!reading.tryAcquire()) {
      throw new Problem(429, "This node is reading another file; try again in a moment");
    }
    try {
      Hints hints =
          new Hints(
              context.queryParam("column"),
              "true".equals(context.queryParam("multiline_cells")),
              context.queryParams("where"),
              context.queryParam("confirm"));
      Bodies.write(context, SubjectFile.parse(file, FILE_LINES, hints));
    } finally {
      reading.release();
    }
  }

  private static void write(Context context) throws IOException {
    Table table = Bodies.read(context, Table.class);
    StringBuilder text = new StringBuilder();
    SafeCsv csv = new SafeCsv(text, whole(table.columns()));
    for (List<String> row : whole(table.rows())) {
      csv.row(whole(row));
    }
    context.contentType("text/csv; charset=utf-8").result(text.toString());
  }

  private static <T> List<T> whole(@Nullable List<T> list) {
    checkArgument(
        list != null && !list.contains(null), "\"columns\" and \"rows\" are lists with no null");
    return list;
  }
}
