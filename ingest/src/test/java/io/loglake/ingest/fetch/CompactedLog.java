package io.loglake.ingest.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** A model of one replica's log, and of Kafka's log cleaner. */
record CompactedLog(List<Batch> batches, Set<Long> tombstoneOffsets) {
  private static final int PRODUCER_COUNT = 2;
  private static final int KEY_COUNT = 32;

  /** A {@code marker} of type UNKNOWN is a control batch that the cleaner has emptied. */
  record Batch(
      long baseOffset,
      long lastOffset,
      long producerId,
      @Nullable ControlRecordType marker,
      NavigableMap<Long, Integer> keysByOffset) {
    boolean isTransactional() {
      return producerId != RecordBatch.NO_PRODUCER_ID;
    }

    boolean endsTransaction() {
      return marker == ControlRecordType.COMMIT || marker == ControlRecordType.ABORT;
    }
  }

  /** Each producer ends with a committed transaction whose key is unique. */
  static CompactedLog generateLog(Random random) {
    var log = new CompactedLog(new ArrayList<>(), Set.of());
    Set<Long> openProducerIds = new HashSet<>();
    for (int remainingCount = 6 + random.nextInt(14); remainingCount > 0; remainingCount--) {
      long producerId = random.nextInt(PRODUCER_COUNT + 1) - 1;
      if (random.nextInt(3) > 0 && openProducerIds.remove(producerId)) {
        log.appendMarker(producerId, random.nextBoolean());
      } else {
        log.appendData(producerId, random.ints(1 + random.nextInt(12), 0, KEY_COUNT).toArray());
        if (producerId != RecordBatch.NO_PRODUCER_ID) {
          openProducerIds.add(producerId);
        }
      }
    }
    openProducerIds.forEach(producerId -> log.appendMarker(producerId, false));
    for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
      log.appendData(producerId, KEY_COUNT + producerId);
      log.appendMarker(producerId, true);
    }
    return log;
  }

  /** Replaces about a third of the records that have no unique key with tombstones. */
  CompactedLog generateTombstones(Random random) {
    return new CompactedLog(
        batches,
        batches.stream()
            .flatMap(batch -> batch.keysByOffset().entrySet().stream())
            .filter(record -> record.getValue() < KEY_COUNT && random.nextInt(3) == 0)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet()));
  }

  long getEndOffset() {
    return batches.isEmpty() ? 0 : batches.getLast().lastOffset() + 1;
  }

  /** Returns the offsets of the records with a value that this log shows as committed. */
  List<Long> listCommittedOffsets() {
    return batches.stream()
        .filter(this::isCommitted)
        .flatMap(batch -> batch.keysByOffset().keySet().stream())
        .filter(offset -> !tombstoneOffsets.contains(offset))
        .toList();
  }

  /**
   * Cleans the batches before {@code endIndex}. {@code removesMarkers} is whether
   * delete.retention.ms has passed for the markers of transactions without records.
   */
  CompactedLog compactLog(int endIndex, boolean removesMarkers) {
    return compactLog(endIndex, removesMarkers ? Long.MAX_VALUE : 0, _ -> false);
  }

  /**
   * Cleans the batches before {@code endIndex}.
   *
   * @param expiryOffset delete.retention.ms has passed for the tombstones and markers before it
   * @param retainsHeader whether a batch remains after the removal of its last record
   */
  CompactedLog compactLog(int endIndex, long expiryOffset, Predicate<Batch> retainsHeader) {
    Map<Integer, Long> lastOffsetsByKey = new HashMap<>();
    batches.stream()
        .limit(endIndex)
        .filter(this::isCommitted)
        .forEach(batch -> batch.keysByOffset().forEach((at, key) -> lastOffsetsByKey.put(key, at)));
    List<Batch> retained = new ArrayList<>();
    Set<Long> openProducerIds = new HashSet<>();
    for (Batch batch : batches.subList(0, endIndex)) {
      NavigableMap<Long, Integer> keys = new TreeMap<>(batch.keysByOffset());
      keys.keySet().retainAll(lastOffsetsByKey.values());
      boolean isExpired = batch.baseOffset() < expiryOffset;
      if (isExpired) {
        keys.keySet().removeAll(tombstoneOffsets);
      }
      if (batch.marker() == null && (!keys.isEmpty() || retainsHeader.test(batch))) {
        openProducerIds.add(batch.producerId());
        retained.add(
            new Batch(batch.baseOffset(), batch.lastOffset(), batch.producerId(), null, keys));
      } else if (batch.endsTransaction()
          && (openProducerIds.remove(batch.producerId()) || !isExpired)) {
        retained.add(batch);
      } else if (batch.marker() != null && retainsHeader.test(batch)) {
        retained.add(
            new Batch(
                batch.baseOffset(),
                batch.lastOffset(),
                batch.producerId(),
                ControlRecordType.UNKNOWN,
                keys));
      }
    }
    retained.addAll(batches.subList(endIndex, batches.size()));
    return new CompactedLog(retained, tombstoneOffsets);
  }

  /**
   * Returns the log of a replica that was down from {@code offset}, and then followed {@code
   * leader}.
   */
  CompactedLog replicateFrom(CompactedLog leader, long offset) {
    return new CompactedLog(
        Stream.concat(
                batches.stream().filter(batch -> batch.baseOffset() < offset),
                leader.batches().stream().filter(batch -> batch.baseOffset() >= offset))
            .toList(),
        tombstoneOffsets);
  }

  List<RecordBatch> encodeBatches(Compression compression) {
    return batches.stream().map(batch -> encodeBatch(batch, compression)).toList();
  }

  NavigableMap<Long, AbortedTransaction> createTransactionIndex() {
    NavigableMap<Long, AbortedTransaction> index = new TreeMap<>();
    Map<Long, Long> firstOffsetsByProducerId = new HashMap<>();
    for (Batch batch : batches) {
      if (batch.marker() == null) {
        firstOffsetsByProducerId.putIfAbsent(batch.producerId(), batch.baseOffset());
      } else if (batch.endsTransaction()
          && firstOffsetsByProducerId.remove(batch.producerId()) instanceof Long firstOffset
          && batch.marker() == ControlRecordType.ABORT) {
        index.put(
            batch.baseOffset(),
            new AbortedTransaction().setProducerId(batch.producerId()).setFirstOffset(firstOffset));
      }
    }
    return index;
  }

  private boolean isCommitted(Batch batch) {
    return !batch.isTransactional()
        || batches.stream()
            .filter(next -> next.baseOffset() > batch.baseOffset())
            .filter(next -> next.producerId() == batch.producerId() && next.endsTransaction())
            .limit(1)
            .anyMatch(next -> next.marker() == ControlRecordType.COMMIT);
  }

  private void appendData(long producerId, int... keys) {
    long baseOffset = getEndOffset();
    NavigableMap<Long, Integer> keysByOffset = new TreeMap<>();
    for (int key : keys) {
      keysByOffset.put(baseOffset + keysByOffset.size(), key);
    }
    batches.add(new Batch(baseOffset, keysByOffset.lastKey(), producerId, null, keysByOffset));
  }

  private void appendMarker(long producerId, boolean isCommit) {
    ControlRecordType marker = isCommit ? ControlRecordType.COMMIT : ControlRecordType.ABORT;
    batches.add(new Batch(getEndOffset(), getEndOffset(), producerId, marker, new TreeMap<>()));
  }

  private RecordBatch encodeBatch(Batch batch, Compression compression) {
    long baseOffset = batch.baseOffset();
    if (batch.keysByOffset().isEmpty() && !batch.endsTransaction()) {
      ByteBuffer buffer = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
      DefaultRecordBatch.writeEmptyHeader(
          buffer,
          RecordBatch.MAGIC_VALUE_V2,
          batch.producerId(),
          (short) 0,
          0,
          baseOffset,
          batch.lastOffset(),
          0,
          TimestampType.CREATE_TIME,
          batch.lastOffset(),
          batch.isTransactional(),
          batch.marker() != null);
      return MemoryRecords.readableRecords(buffer.flip()).firstBatch();
    }
    if (batch.marker() instanceof ControlRecordType type) {
      return MemoryRecords.withEndTransactionMarker(
              baseOffset,
              baseOffset,
              0,
              batch.producerId(),
              (short) 0,
              new EndTransactionMarker(type, 0))
          .firstBatch();
    }
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024),
            RecordBatch.MAGIC_VALUE_V2,
            compression,
            TimestampType.CREATE_TIME,
            baseOffset,
            RecordBatch.NO_TIMESTAMP,
            batch.producerId(),
            (short) 0,
            0,
            batch.isTransactional(),
            0);
    batch
        .keysByOffset()
        .forEach(
            (offset, key) ->
                builder.appendWithOffset(
                    offset,
                    new SimpleRecord(
                        offset,
                        new byte[] {key.byteValue()},
                        tombstoneOffsets.contains(offset) ? null : new byte[1])));
    builder.overrideLastOffset(batch.lastOffset());
    return builder.build().firstBatch();
  }
}
