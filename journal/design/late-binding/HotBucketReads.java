package io.loglake.bench.table;

import io.loglake.bench.common.ProfileTables;
import io.loglake.bench.query.Dataset;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.storage.*;
import io.loglake.core.storage.ObjectStore.*;
import io.loglake.core.table.*;
import io.loglake.format.*;
import io.loglake.workload.profile.TableProfile;
import java.util.*;

/** Prints the bytes that all shards read from one full-size file of each hot bucket, and from an ordinary one. */
public class HotBucketReads {
  public static void main(String[] arguments) {
    Dataset dataset = new DatasetOptions(1).createDataset("events", 1_800_000_000_000L);
    TableSchema schema = ProfileTables.createTable(TableProfile.REFERENCE, new LocalCatalog(), "events", Map.of()).schema();
    Set<String> names = Set.of("event_time", "event_type", "user_id", "campaign_id", "channel", "page", "category_id", "platform", "app_version", "region", "amount");
    List<Column> columns = schema.columns().stream().filter(column -> names.contains(column.name())).toList();
    BackfillPlan plan = new BackfillPlan(dataset, dataset.getStartMillis() + 2_000_000, dataset.getStartMillis() + 4_000_000);
    Map<BucketRange, List<BackfillPlan.PlannedFile>> filesByBuckets = new LinkedHashMap<>();
    plan.getFiles().stream().filter(file -> !file.isLate()).forEach(file -> filesByBuckets.computeIfAbsent(file.buckets(), _ -> new ArrayList<>()).add(file));
    List<List<BackfillPlan.PlannedFile>> groups = new ArrayList<>(filesByBuckets.values().stream().filter(files -> files.size() > 1).toList());
    groups.add(filesByBuckets.values().stream().filter(files -> files.getFirst().buckets().getBucketCount() > 1).skip(100).findFirst().orElseThrow());
    plan.indexSessions(groups.stream().map(files -> files.get(files.size() / 2)).toList());
    for (List<BackfillPlan.PlannedFile> files : groups) {
      BackfillPlan.PlannedFile file = files.get(files.size() / 2);
      DataFileWriter writer = new DataFileWriter(schema, 2);
      plan.generateRows(file, new EventChunk(0, 0), batches -> writer.appendRows(batches, RowSorter.sortRows(schema, batches)));
      EncodedFile encoded = writer.finishFile("file.parquet");
      MemoryObjectStore store = new MemoryObjectStore();
      store.writeObject("file.parquet", encoded.content()).join();
      DataFileReader reader = DataFileReader.open(store, encoded.file(), ReadPriority.SCAN).join();
      long tableRowCount = 5 * file.rowCount() * files.size();
      int stripeCount = tableRowCount <= 70_000_000 ? 1 : Integer.highestOneBit((int) (tableRowCount / 9_770_000)) * 2;
      List<Shard> shards = new ArrayList<>();
      for (int stripe = 0; stripe < stripeCount; stripe++)
        for (int bucket = file.buckets().start(); bucket < file.buckets().end(); bucket += 32)
          shards.add(new Shard(new BucketRange(bucket, Math.min(file.buckets().end(), bucket + 32)), stripe, stripeCount));
      long[] bytes = shards.stream().mapToLong(shard -> reader.locateShard(columns, shard, ReadPriority.SCAN).join().stream().mapToLong(ByteRange::length).sum()).sorted().toArray();
      double rowCount = encoded.file().rowCount();
      System.out.printf("buckets=%s table_rows=%,d shards=%d file_seconds=%d bytes_a_row=%.1f (one reader: %.1f) least_bytes=%d overlapping_shards=%d%n", file.buckets(), tableRowCount, shards.size(),
          (encoded.file().times().maxMillis() - encoded.file().times().minMillis()) / 1000, Arrays.stream(bytes).sum() / rowCount,
          reader.locateShard(columns, Shard.of(file.buckets()), ReadPriority.SCAN).join().stream().mapToLong(ByteRange::length).sum() / rowCount, bytes[0],
          shards.stream().filter(shard -> shard.overlapsTimes(encoded.file().times())).count());
    }
  }
}
