package dev.cenotaph.cli.demo;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;

/** An invented customer of Quillmark, an invented finance company, and the rows kept about them. */
record Customer(String id, String name) {
  private static final List<String> GIVEN =
      List.of(
          "Amara", "Bruno", "Chloe", "Dev", "Elif", "Farid", "Greta", "Hugo", "Ines", "Jonas",
          "Keiko");

  /** The lists' lengths share no factor, so the first 209 customers have different names. */
  private static final List<String> FAMILY =
      List.of(
          "Okafor",
          "Lindqvist",
          "Marsh",
          "Patel",
          "Demir",
          "Novak",
          "Rossi",
          "Tanaka",
          "Silva",
          "Weber",
          "Byrne",
          "Haddad",
          "Kowal",
          "Moreau",
          "Ibarra",
          "Quist",
          "Zielinski",
          "Adeyemi",
          "Farrow");

  private static final List<String> PAYEES =
      List.of(
          "Harbour Energy",
          "Corner Grocer",
          "City Transit",
          "Northside Lettings",
          "Fern Pharmacy",
          "Bluebird Mobile");
  private static final int FIRST_ID = 1000;

  static Customer number(int n) {
    return new Customer(
        "cus-" + (FIRST_ID + n), GIVEN.get(n % GIVEN.size()) + " " + FAMILY.get(n % FAMILY.size()));
  }

  /** The row with this serial number in a store, written at the first generation. */
  Write row(StoreSpec store, int serial) {
    Random random = new Random(Objects.hash(id, serial));
    String payment =
        String.format(
            Locale.ROOT,
            "%.2f EUR to %s",
            1 + random.nextInt(40_000) / 100.0,
            PAYEES.get(random.nextInt(PAYEES.size())));
    return switch (store.kind()) {
      case EXTERNAL -> throw new IllegalArgumentException("The demo has no external store");
      case KEY_VALUE ->
          row("entry/" + serial, "{\"holder\":\"" + name + "\",\"paid\":\"" + payment + "\"}");
      case BLOB ->
          row(
              "statement-" + serial + ".txt",
              "Quillmark statement for " + name + "\n" + (payment + "\n").repeat(40));
      case SEARCH -> row("activity/" + serial, name + " paid " + payment);
      case APPEND_LOG -> row("event/" + serial, "payment_settled," + name + "," + payment);
      case QUEUE -> row("job/" + serial, payment + " for " + name);
    };
  }

  private Write row(String key, String value) {
    return Write.put(id, Generations.FIRST, key, ByteString.copyFromUtf8(value));
  }
}
