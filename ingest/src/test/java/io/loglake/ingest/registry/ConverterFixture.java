package io.loglake.ingest.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.TableDefinitions;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.json.RecordConverter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A table's converter with a {@link MockRegistry}. */
public final class ConverterFixture implements AutoCloseable {
  public final MockRegistry server = new MockRegistry();

  private final SchemaRegistry registry =
      new SchemaRegistry(
          new Settings(
              Map.of(
                  "schema_registry.url",
                  server.getUrl() + "/",
                  "schema_registry.username",
                  "user",
                  "schema_registry.password",
                  "secret")));
  private List<DataType> types;
  private RegistryDecoder decoder;
  private RecordConverter converter;
  private RecordConverter jsonConverter;

  public static ColumnDefinition createColumn(String name, DataType type) {
    return new ColumnDefinition(name, type, true);
  }

  public static ColumnDefinition createPathColumn(String name, DataType type, String path) {
    return new ColumnDefinition(name, type, true, false, path);
  }

  public void createTable(String format, ColumnDefinition... columns) {
    createTable(Map.of("format", format), columns);
  }

  public void createTable(Map<String, String> options, ColumnDefinition... columns) {
    TableDefinition table = TableDefinitions.createTable(1, "events", List.of(columns), options);
    types = Arrays.stream(columns).map(ColumnDefinition::type).toList();
    decoder = new RegistryDecoder(registry, table);
    converter = new RecordConverter(table, decoder);
    jsonConverter = new RecordConverter(table);
  }

  RecordConverter getConverter() {
    return converter;
  }

  RegistryDecoder getDecoder() {
    return decoder;
  }

  /** Returns the row as a list, or the reason for its rejection. Throws if the registry fails. */
  public Object convertRecord(byte[] record) {
    decoder.setObservedNanos(System.nanoTime());
    while (true) {
      try {
        return retryRecord(record);
      } catch (SchemaUnavailableException exception) {
        if (!exception.getMessage().endsWith("no response yet")) {
          throw exception;
        }
      }
    }
  }

  /** Makes one attempt with a record that is as old as that of the last {@link #convertRecord}. */
  public Object retryRecord(byte[] record) {
    return convertWith(converter, record);
  }

  public Object convertJson(String record) {
    return convertWith(jsonConverter, record.getBytes(StandardCharsets.UTF_8));
  }

  /** Asserts that no damaged copy of {@code record} throws, or affects the next record. */
  public void assertSurvivesDamage(byte[] record) {
    Object expected = convertRecord(record);
    assertThat(expected).isInstanceOf(List.class);
    Random random = new Random(1);
    for (int attempt = 0; attempt < 20_000; attempt++) {
      byte[] damaged =
          Arrays.copyOf(
              record, random.nextInt(4) == 0 ? random.nextInt(6, record.length) : record.length);
      for (int count = random.nextInt(4); count > 0; count--) {
        damaged[random.nextInt(5, damaged.length)] = (byte) random.nextInt();
      }
      converter.addRecord(damaged, 0, damaged.length, 0, 0, 0);
      converter.addRecord(record, 0, record.length, 0, 1, 0);
      RecordConverter.Batches batches = converter.takeBatches();
      assertThat(batches.rows().rowCount() + batches.rejectedRows().rowCount()).isEqualTo(2);
      assertThat(Vectors.toRows(types, batches.rows()).getLast()).isEqualTo(expected);
    }
  }

  @Override
  public void close() {
    registry.close();
    server.close();
  }

  private Object convertWith(RecordConverter target, byte[] record) {
    target.addRecord(record, 0, record.length, 0, 0, 0);
    RecordConverter.Batches batches = target.takeBatches();
    assertThat(batches.rows().rowCount() + batches.rejectedRows().rowCount()).isOne();
    return batches.rows().rowCount() == 1
        ? Vectors.toRows(types, batches.rows()).getFirst()
        : Vectors.getValue(batches.rejectedRows().getColumn(0), DataType.VARCHAR, 0);
  }
}
