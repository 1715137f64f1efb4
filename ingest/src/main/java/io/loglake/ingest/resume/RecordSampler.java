package io.loglake.ingest.resume;

import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.vector.Batch;
import io.loglake.ingest.fetch.BatchDecoder;
import io.loglake.ingest.fetch.FetchResult.SourceBatch;
import io.loglake.ingest.fetch.LogReader;
import io.loglake.ingest.json.EpochUnit;
import io.loglake.ingest.json.RecordConverter;
import io.loglake.ingest.registry.RegistryDecoder;
import io.loglake.ingest.registry.SchemaRegistry;
import io.loglake.ingest.registry.SchemaUnavailableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/** Reads a few records at evenly spaced offsets of a log. Not thread-safe. */
final class RecordSampler implements AutoCloseable {
  private static final int INTERVAL_COUNT = 16;
  private static final int RECORDS_PER_INTERVAL = 8;

  private final LogReader reader;
  private final TableDefinition table;
  private final BatchDecoder decoder = new BatchDecoder();

  /** One for each value of epoch_unit, which may have changed since a row was saved. */
  private final List<RecordConverter> converters;

  private List<SourceBatch> fetchedBatches = List.of();

  /** The first records of an interval, whose offsets from {@code unreadOffset} on were not read. */
  record Sample(List<SampledRecord> records, long unreadOffset, long endOffset) {}

  RecordSampler(LogReader reader, TableDefinition table, SchemaRegistry registry) {
    this.reader = reader;
    this.table = table;
    converters =
        Arrays.stream(EpochUnit.values())
            .map(unit -> createConverter(table, unit, registry))
            .toList();
  }

  /** Returns adjacent intervals that cover {@code startOffset} up to {@code endOffset}. */
  List<Sample> readSamples(int partition, long startOffset, long endOffset) {
    long length =
        Math.max(RECORDS_PER_INTERVAL, Math.ceilDiv(endOffset - startOffset, INTERVAL_COUNT));
    fetchedBatches = List.of();
    List<Sample> samples = new ArrayList<>();
    for (long offset = startOffset; offset < endOffset; offset += length) {
      samples.add(readSample(partition, offset, Math.min(endOffset, offset + length)));
    }
    return samples;
  }

  @Override
  public void close() {
    decoder.close();
  }

  private Sample readSample(int partition, long startOffset, long endOffset) {
    List<SampledRecord> records = new ArrayList<>();
    long nextOffset = startOffset;
    while (nextOffset < endOffset && records.size() < RECORDS_PER_INTERVAL) {
      SourceBatch batch = fetchBatch(partition, nextOffset);
      decoder.decodeBatch(
          batch.header(),
          batch.bytes(),
          (offset, timestampMillis, bytes, start, length) -> {
            if (offset >= startOffset
                && offset < endOffset
                && records.size() < RECORDS_PER_INTERVAL) {
              byte[] payload =
                  bytes == null ? null : Arrays.copyOfRange(bytes, start, start + length);
              records.add(
                  new SampledRecord(
                      partition,
                      offset,
                      timestampMillis,
                      batch.header().partitionLeaderEpoch(),
                      batch.header().timestampType() == TimestampType.LOG_APPEND_TIME,
                      payload));
              convertRecord(records.getLast(), payload, length);
            }
          });
      nextOffset = batch.header().nextOffset();
    }
    return new Sample(
        records,
        records.size() < RECORDS_PER_INTERVAL ? endOffset : records.getLast().offset + 1,
        endOffset);
  }

  /** Offsets ascend within {@link #readSamples}, so the last response may hold the batch. */
  private SourceBatch fetchBatch(int partition, long offset) {
    for (SourceBatch batch : fetchedBatches) {
      if (batch.header().nextOffset() > offset) {
        return batch;
      }
    }
    fetchedBatches = reader.fetchBatches(partition, offset);
    return fetchedBatches.getFirst();
  }

  private void convertRecord(SampledRecord record, byte @Nullable [] payload, int length) {
    for (RecordConverter converter : converters) {
      try {
        converter.addRecord(payload, 0, length, record.partition, record.offset, 0);
      } catch (SchemaUnavailableException exception) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE, String.valueOf(exception.getMessage()), exception);
      }
      Batch rows = converter.takeBatches().rows();
      if (rows.rowCount() > 0) {
        record.addConversion(table.schema(), rows, 0);
      }
    }
  }

  private static RecordConverter createConverter(
      TableDefinition table, EpochUnit unit, SchemaRegistry registry) {
    Map<String, String> options = new HashMap<>(table.options());
    options.put(TableOptions.EPOCH_UNIT, unit.name().toLowerCase(Locale.ROOT));
    return new RecordConverter(
        new TableDefinition(table.tableId(), table.name(), table.schema(), options),
        new RegistryDecoder(registry, table, true));
  }
}
