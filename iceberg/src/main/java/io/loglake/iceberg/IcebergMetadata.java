package io.loglake.iceberg;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.avro.DataWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * Describes a table in Iceberg's version 2 metadata. Nothing is stored: the bytes are a function of
 * the snapshot.
 */
final class IcebergMetadata {
  static final String BUCKET = "warehouse";
  static final String MANIFEST_LIST_NAME = "manifest-list.avro";
  static final String MANIFEST_NAME = "manifest.avro";
  static final String DELETE_MANIFEST_NAME = "delete-manifest.avro";
  static final int FORMAT_VERSION = 2;
  private static final int MAX_FILE_COUNT = 1_000_000;
  private static final int AVRO_SYNC_BYTES = 16;
  private static final long MICROS_PER_MILLI = 1000;

  private IcebergMetadata() {}

  static String getTableLocation(long tableId) {
    return "s3://" + BUCKET + "/" + tableId;
  }

  static String getSnapshotLocation(long tableId, long snapshotId, String name) {
    return getTableLocation(tableId) + "/snapshots/" + snapshotId + "/" + name;
  }

  /** The size is part of the key, because the object store does not report sizes. */
  static String getDataLocation(long tableId, long sizeBytes, String signature, String path) {
    return getTableLocation(tableId) + "/data/" + sizeBytes + signature + "/" + path;
  }

  static Schema createSchema(TableSchema schema) {
    List<Column> columns = schema.columns().stream().filter(column -> !column.isHidden()).toList();
    Set<String> nestedNames =
        columns.stream()
            .flatMap(column -> listNestedNames(column, column.name()).stream())
            .collect(Collectors.toSet());
    Set<String> usedNames = new HashSet<>(nestedNames);
    columns.forEach(column -> usedNames.add(column.name()));
    List<Types.NestedField> fields = new ArrayList<>();
    for (Column column : columns) {
      String name = column.name();
      // Iceberg requires unique dotted names. Readers find a renamed column by its field id.
      if (nestedNames.contains(name)) {
        while (usedNames.contains(name)
            || !Collections.disjoint(usedNames, listNestedNames(column, name))) {
          name += "_";
        }
        usedNames.add(name);
        usedNames.addAll(listNestedNames(column, name));
      }
      fields.add(
          Types.NestedField.builder()
              .withId(column.fieldId())
              .withName(name)
              .ofType(convertType(column))
              .isOptional(column.nullable())
              .build());
    }
    return new Schema(computeSchemaId(fields), fields);
  }

  /** The catalog does not number schemas. A hash is equal on all nodes and after a restore. */
  private static int computeSchemaId(List<Types.NestedField> fields) {
    String json = SchemaParser.toJson(new Schema(fields));
    // 30 bits, so that a catalog that adopts the metadata can assign higher ids.
    return Hashing.sha256().hashString(json, StandardCharsets.UTF_8).asInt() >>> 2;
  }

  private static List<String> listNestedNames(Column column, String name) {
    return column.type().kind() == TypeKind.MAP
        ? List.of(name + ".key", name + ".value")
        : List.of();
  }

  private static Type convertType(Column column) {
    DataType type = column.type();
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case VARCHAR -> Types.StringType.get();
      case BINARY -> Types.BinaryType.get();
      case DATE -> Types.DateType.get();
      case TIMESTAMP ->
          type.withTimeZone() ? Types.TimestampType.withZone() : Types.TimestampType.withoutZone();
      case MAP ->
          Types.MapType.ofOptional(
              column.fieldId() + 1,
              column.fieldId() + 2,
              Types.StringType.get(),
              Types.StringType.get());
      case NUMERIC, INTERVAL, ARRAY ->
          throw new IllegalArgumentException("Type is not stored: type=" + type);
    };
  }

  /**
   * Returns the manifests and the manifest list of a snapshot by file name. {@code signer} returns
   * the text that follows the size in the location of a data file, given its path.
   */
  static Map<String, byte[]> createManifests(
      TableSnapshot table,
      long snapshotId,
      UnaryOperator<String> signer,
      PositionDeleteFiles deleteFiles) {
    TableDefinition definition = table.getDefinition();
    List<DataFile> files = table.findFiles(BucketRange.ALL, TimeRange.ALL);
    if (files.size() > MAX_FILE_COUNT) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "The table has too many files for one Iceberg manifest: fileCount=%d, maxFileCount=%d"
              .formatted(files.size(), MAX_FILE_COUNT));
    }
    InMemoryOutputFile manifest =
        new InMemoryOutputFile(
            getSnapshotLocation(definition.tableId(), snapshotId, MANIFEST_NAME));
    InMemoryOutputFile manifestList =
        new InMemoryOutputFile(
            getSnapshotLocation(definition.tableId(), snapshotId, MANIFEST_LIST_NAME));
    InMemoryOutputFile deleteManifest =
        new InMemoryOutputFile(
            getSnapshotLocation(definition.tableId(), snapshotId, DELETE_MANIFEST_NAME));
    PartitionSpec spec = PartitionSpec.builderFor(createSchema(definition.schema())).build();
    List<DataFile> sortedFiles =
        files.stream().sorted(Comparator.comparing(DataFile::path)).toList();
    Map<String, byte[]> contents = new HashMap<>();
    try {
      var writer = ManifestFiles.write(FORMAT_VERSION, spec, manifest, snapshotId);
      try (writer) {
        sortedFiles.forEach(
            file -> writer.add(convertFile(definition, file, signer.apply(file.path()))));
      }
      contents.put(MANIFEST_NAME, replaceSyncMarker(manifest.toByteArray()));
      List<ManifestFile> manifests = new ArrayList<>(List.of(writer.toManifestFile()));
      if (!table.getKeyState().deletionVectors().isEmpty()) {
        var deleteWriter =
            ManifestFiles.writeDeleteManifest(FORMAT_VERSION, spec, deleteManifest, snapshotId);
        try (deleteWriter) {
          for (DataFile file : sortedFiles) {
            if (table.getKeyState().findVector(file) instanceof DeletionVector vector) {
              deleteWriter.add(
                  convertVector(
                      definition.tableId(),
                      snapshotId,
                      file,
                      signer.apply(file.path()),
                      vector,
                      deleteFiles));
            }
          }
        }
        contents.put(DELETE_MANIFEST_NAME, replaceSyncMarker(deleteManifest.toByteArray()));
        manifests.add(deleteWriter.toManifestFile());
      }
      writeManifestList(manifestList, snapshotId, manifests);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    contents.put(MANIFEST_LIST_NAME, replaceSyncMarker(manifestList.toByteArray()));
    return contents;
  }

  /**
   * Readers match a delete file to its data file by the reference, or by the bounds of its first
   * column.
   */
  private static DeleteFile convertVector(
      long tableId,
      long snapshotId,
      DataFile file,
      String signature,
      DeletionVector vector,
      PositionDeleteFiles deleteFiles) {
    String dataLocation = getDataLocation(tableId, file.sizeBytes(), signature, file.path());
    Map<Integer, ByteBuffer> bounds =
        Map.of(
            MetadataColumns.DELETE_FILE_PATH.fieldId(),
            Conversions.toByteBuffer(Types.StringType.get(), dataLocation));
    return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
        .ofPositionDeletes()
        .withPath(
            getTableLocation(tableId)
                + "/deletes/"
                + snapshotId
                + "/"
                + file.sizeBytes()
                + signature
                + "/"
                + file.path())
        .withFormat(FileFormat.PARQUET)
        .withFileSizeInBytes(deleteFiles.getContent(vector, dataLocation).length)
        .withReferencedDataFile(dataLocation)
        .withMetrics(
            new Metrics(
                (long) vector.rowCount(), Map.of(), Map.of(), Map.of(), Map.of(), bounds, bounds))
        .build();
  }

  /** The library's writer of manifest lists is not public. */
  private static void writeManifestList(
      OutputFile output, long snapshotId, List<ManifestFile> manifests) throws IOException {
    Schema schema =
        new Schema(
            Stream.of(
                    ManifestFile.PATH,
                    ManifestFile.LENGTH,
                    ManifestFile.SPEC_ID,
                    ManifestFile.MANIFEST_CONTENT,
                    ManifestFile.SEQUENCE_NUMBER,
                    ManifestFile.MIN_SEQUENCE_NUMBER,
                    ManifestFile.SNAPSHOT_ID,
                    ManifestFile.ADDED_FILES_COUNT,
                    ManifestFile.EXISTING_FILES_COUNT,
                    ManifestFile.DELETED_FILES_COUNT,
                    ManifestFile.ADDED_ROWS_COUNT,
                    ManifestFile.EXISTING_ROWS_COUNT,
                    ManifestFile.DELETED_ROWS_COUNT,
                    ManifestFile.PARTITION_SUMMARIES)
                .map(
                    field ->
                        field.equals(ManifestFile.PARTITION_SUMMARIES) ? field : field.asRequired())
                .toList());
    try (FileAppender<GenericRecord> appender =
        Avro.write(output)
            .schema(schema)
            .named("manifest_file")
            .createWriterFunc(DataWriter::create)
            .meta("format-version", Integer.toString(FORMAT_VERSION))
            .meta("snapshot-id", Long.toString(snapshotId))
            .overwrite()
            .build()) {
      manifests.forEach(manifest -> appender.add(createListEntry(schema, snapshotId, manifest)));
    }
  }

  private static GenericRecord createListEntry(
      Schema schema, long snapshotId, ManifestFile manifest) {
    List<Object> values =
        List.of(
            manifest.path(),
            manifest.length(),
            manifest.partitionSpecId(),
            manifest.content().id(),
            snapshotId,
            snapshotId,
            snapshotId,
            manifest.addedFilesCount(),
            0,
            0,
            manifest.addedRowsCount(),
            0L,
            0L,
            // Optional here, but required in the manifests metadata table.
            List.of());
    GenericRecord entry = GenericRecord.create(schema);
    for (int index = 0; index < values.size(); index++) {
      entry.set(index, values.get(index));
    }
    return entry;
  }

  private static org.apache.iceberg.DataFile convertFile(
      TableDefinition table, DataFile file, String signature) {
    Column timeColumn = table.schema().getColumn(table.schema().timeFieldId());
    TimeRange times = file.times();
    boolean hasBounds =
        !timeColumn.isHidden()
            && timeColumn.type().kind() == TypeKind.TIMESTAMP
            && times.minMillis() > Long.MIN_VALUE / MICROS_PER_MILLI
            && times.maxMillis() < Long.MAX_VALUE / MICROS_PER_MILLI;
    Function<Long, Map<Integer, ByteBuffer>> bound =
        millis ->
            hasBounds
                ? Map.of(
                    timeColumn.fieldId(),
                    Conversions.toByteBuffer(
                        Types.TimestampType.withoutZone(), millis * MICROS_PER_MILLI))
                : Map.of();
    return DataFiles.builder(PartitionSpec.unpartitioned())
        .withPath(getDataLocation(table.tableId(), file.sizeBytes(), signature, file.path()))
        .withFormat(FileFormat.PARQUET)
        .withFileSizeInBytes(file.sizeBytes())
        .withMetrics(
            new Metrics(
                file.rowCount(),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                bound.apply(times.minMillis()),
                bound.apply(times.maxMillis())))
        .build();
  }

  /**
   * Replaces Avro's random block separator, so that ranges read from different nodes fit together.
   */
  private static byte[] replaceSyncMarker(byte[] avro) {
    byte[] marker = Arrays.copyOfRange(avro, avro.length - AVRO_SYNC_BYTES, avro.length);
    byte[] replacement = Hashing.murmur3_128().hashLong(avro.length).asBytes();
    for (int position = Bytes.indexOf(avro, marker);
        position + AVRO_SYNC_BYTES <= avro.length;
        position++) {
      if (Arrays.equals(avro, position, position + AVRO_SYNC_BYTES, marker, 0, AVRO_SYNC_BYTES)) {
        System.arraycopy(replacement, 0, avro, position, AVRO_SYNC_BYTES);
      }
    }
    return avro;
  }
}
