package dev.cenotaph.iceberg;

import dev.cenotaph.iceberg.files.Uncovered;
import dev.cenotaph.iceberg.parquet.OwnerColumns;
import dev.cenotaph.iceberg.parquet.RawFile;
import java.io.IOException;
import java.util.Set;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;

/** The shapes of table that rounds can clean. Anything else is {@link Uncovered}. */
final class Coverage {
  private static final String COMPACT =
      ". Compact the table into Parquet files, and expire the older snapshots";

  private Coverage() {}

  static OwnerColumns ofTable(TableMetadata table, LakeSettings.Columns names) {
    if (table.formatVersion() != 2) {
      throw new Uncovered(
          "it has format version " + table.formatVersion() + ", and only version 2 is covered");
    }
    if (!table.propertyAsBoolean(TableProperties.GC_ENABLED, true)) {
      throw new Uncovered(
          "it has gc.enabled=false, so its files may be another table's and cannot be deleted");
    }
    OwnerColumns columns =
        new OwnerColumns(
            column(
                table,
                names.subject(),
                Set.of(TypeID.STRING, TypeID.INTEGER, TypeID.LONG),
                "a string, an int or a long"),
            column(
                table,
                names.generation(),
                Set.of(TypeID.INTEGER, TypeID.LONG),
                "an int or a long"));
    if (Seal.of(table)
        .filter(seal -> seal.names().equals(names) && !seal.columns().equals(columns))
        .isPresent()) {
      throw new Uncovered(
          "its subject or generation column has been replaced by another of that name. Once every row has the right values, give the column a new name, and mend the settings");
    }
    return columns;
  }

  private static int column(TableMetadata table, String name, Set<TypeID> types, String kinds) {
    Types.NestedField field = table.schema().asStruct().field(name);
    if (field == null) {
      throw new Uncovered("it has no top-level column " + name + ". Add it, or mend the settings");
    }
    if (!types.contains(field.type().typeId())) {
      throw new Uncovered("its column " + name + " must be " + kinds);
    }
    return field.fieldId();
  }

  /** Judges a file by what its manifest says. */
  static void ofEntry(SealedTable table, ContentFile<?> file) {
    table.io().path(file.location());
    if (file.content() == FileContent.EQUALITY_DELETES) {
      throw new Uncovered("it has equality deletes, as Flink's upserts write" + COMPACT);
    }
    if (file.format() != FileFormat.PARQUET) {
      throw Uncovered.file(file.location(), "is " + file.format() + COMPACT);
    }
    if (file.keyMetadata() != null) {
      throw Uncovered.file(file.location(), "is encrypted by Iceberg, which is not covered");
    }
  }

  /** Opens a file, and judges it by its footer too. It holds nothing open if it throws. */
  static RawFile open(SealedTable table, ContentFile<?> file) throws IOException {
    ofEntry(table, file);
    RawFile raw = new RawFile(table.io().newInputFile(file.location(), file.fileSizeInBytes()));
    if (file.content() == FileContent.DATA) {
      OwnerColumns columns = table.columns();
      raw.requireData(
          columns,
          table.current().spec(file.specId()).identitySourceIds().contains(columns.generation()));
    } else {
      raw.requireOnlyPositions();
    }
    return raw;
  }
}
