package dev.cenotaph.postgres;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One way in which a table's rows have an owner. */
sealed interface Link {
  PersonalTable table();

  /** From 1, within its table. */
  int number();

  /** The table's own columns that make the link. */
  List<Column> columns();

  /** Those that are set to null to cut it. With none, the other table's rows hold the link. */
  List<Column> cutBy();

  /** Whether the file names it. Those of {@link LooseRows} are the only other kind. */
  default boolean listed() {
    return true;
  }

  /** Whether each row states its generation for this link, in a column. */
  default boolean stated() {
    return this instanceof Direct direct && direct.generation() != null;
  }

  /** That the row has no null in these columns. */
  default String present(String row) {
    return Quote.all(columns(), column -> column.in(row) + " IS NOT NULL");
  }

  /** A column that holds the owner's id. */
  record Direct(PersonalTable table, int number, Column column, @Nullable Column generation)
      implements Link {
    @Override
    public List<Column> columns() {
      return List.of(column);
    }

    @Override
    public List<Column> cutBy() {
      return columns();
    }

    ValueType type() {
      return ValueType.of(column);
    }

    /** The row's subject, to be compared byte for byte. */
    String subject(String row) {
      return column.in(row) + "::pg_catalog.text COLLATE pg_catalog.\"C\"";
    }

    /** Marks the generations that are kept in {@code cenotaph.key}, for want of a column. */
    String generationKind() {
      return "generation " + table.id + " " + table.rule.firstName(column.name());
    }

    /** What such a generation is filed under. */
    String generationKey(String row) {
      List<String> parts = new ArrayList<>(List.of(subject(row)));
      parts.addAll(table.identityTexts(row));
      return KeyedHash.key(generationKind(), parts);
    }
  }

  /** A column of this table, and the column of the target that it joins. */
  record Pair(Column own, Column other, ValueType type) {
    static final Comparator<Pair> ORDER = Comparator.comparing(pair -> pair.other.name());
  }

  /** A join to another personal table, whose rows' owners are this table's rows' owners. */
  record Via(
      PersonalTable table,
      int number,
      PersonalTable target,
      List<Pair> pairs,
      List<Column> cutBy,
      boolean listed)
      implements Link {
    public Via {
      pairs = pairs.stream().sorted(Pair.ORDER).toList();
    }

    @Override
    public List<Column> columns() {
      return pairs.stream().map(Pair::own).toList();
    }

    /**
     * The part of its key that is the id of the target's only owner, through any chain of joins.
     */
    Optional<Pair> id() {
      List<Link> owners = target.listedLinks();
      if (!listed || owners.size() != 1) {
        return Optional.empty();
      }
      Optional<Column> id =
          owners.get(0) instanceof Via via
              ? via.id().map(Pair::own)
              : Optional.of(((Direct) owners.get(0)).column());
      return id.flatMap(
          column -> pairs.stream().filter(pair -> pair.other.equals(column)).findFirst());
    }

    boolean isById() {
      return id().isPresent();
    }

    /** The target as rules read it. The empty one of {@link LooseRows} needs no view. */
    String targetRows() {
      return listed ? target.rows() : target.name;
    }

    /** How its keys are recorded. All joins to the same columns share them, later ones too. */
    KeyForm form() {
      return KeyForm.present(this);
    }

    /** That, and the forms in which they were recorded before a column was changed. */
    List<KeyForm> forms() {
      return Stream.concat(
              Stream.of(form()),
              target.rule.kinds().stream().flatMap(kind -> KeyForm.earlier(this, kind).stream()))
          .distinct()
          .toList();
    }

    /** That an entry of {@code cenotaph.key} or {@code cenotaph.former} is for the row's key. */
    String files(String entry, String row) {
      return KeyForm.matches(forms(), entry + ".hash", row);
    }

    /** A select list with the key of a row of the target, named as the link's own columns. */
    String keyOf(String targetRow) {
      return Quote.list(
          pairs, pair -> pair.type.cast(pair.other.in(targetRow)) + " AS " + pair.own.sql());
    }

    /** That a row of the table has the key. */
    String sameKey(String row, String key) {
      return Quote.all(pairs, pair -> pair.type.equal(pair.own, row, pair.own.in(key)));
    }
  }
}
