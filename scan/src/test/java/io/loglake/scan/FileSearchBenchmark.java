package io.loglake.scan;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.sql.SqlExpression.ColumnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the size and the encoding time of files, and the bytes, requests and CPU time of
 * selective queries on an empty cache. The arguments are a {@link TableProfile} constant, the
 * millions of rows, the file count and the level.
 */
public final class FileSearchBenchmark {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int ROUND_COUNT = 8;
  private static final List<Shard> SHARDS = List.of(Shard.of(BucketRange.ALL));

  private FileSearchBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    TableProfile profile = TableProfile.valueOf(arguments[0]);
    int fileCount = Integer.parseInt(arguments[2]);
    try (TestTable table =
        new TestTable(
            profile.getSchema(),
            Files.createTempDirectory("search-benchmark"),
            Map.of("cache.disk_size", "0"))) {
      RowGenerator generator = profile.createGenerator(1, Long.parseLong(arguments[1]) * 1_000_000);
      long fileMillis = profile.getHistory().toMillis() / fileCount;
      List<DataFile> files = new ArrayList<>();
      List<Batch> rows = List.of();
      for (int index = 0; index < fileCount; index++) {
        rows =
            profile.generateBatches(
                generator,
                START_MILLIS + index * fileMillis,
                START_MILLIS + (index + 1) * fileMillis,
                index,
                0);
        long startNanos = ColumnLoadBenchmark.getCpuNanos();
        DataFile file = table.writeFile(Integer.parseInt(arguments[3]), rows);
        System.out.printf(
            "file: %d rows, %.3f B/row, %d ns/row%n",
            file.rowCount(),
            (double) file.sizeBytes() / file.rowCount(),
            (ColumnLoadBenchmark.getCpuNanos() - startNanos) / file.rowCount());
        files.add(file);
      }
      table.commitChange(Operation.APPEND, files, List.of());
      Map<String, PlanNode> planByName =
          createPlans(profile, rows.subList(0, Math.min(16, rows.size())));
      Map<String, Long> minNanosByName = new HashMap<>();
      for (int round = 1; round <= ROUND_COUNT; round++) {
        for (Map.Entry<String, PlanNode> query : planByName.entrySet()) {
          table.restartService();
          // The CPU time of the threads of the previous service vanishes when they end.
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
          table.store.readBytes.set(0);
          table.store.readCount.set(0);
          long startNanos = ColumnLoadBenchmark.getCpuNanos();
          table.execute(query.getValue(), table.getSnapshot(), SHARDS);
          long nanos =
              minNanosByName.merge(
                  query.getKey(), ColumnLoadBenchmark.getCpuNanos() - startNanos, Math::min);
          if (round == ROUND_COUNT) {
            System.out.printf(
                "%-28s %8d KB %5d requests %8.1f ms%n",
                query.getKey(),
                table.store.readBytes.get() / 1000,
                table.store.readCount.get(),
                nanos / 1e6);
          }
        }
      }
    }
  }

  private static Map<String, PlanNode> createPlans(TableProfile profile, List<Batch> sample) {
    ColumnRoles roles = profile.getRoles();
    Plans plans = new Plans(profile.getSchema());
    Map<String, PlanNode> planByName = new LinkedHashMap<>();
    List<Object> types = listValues(plans, roles.type().name(), sample);
    Map<Object, Long> countByType =
        types.stream().collect(Collectors.groupingBy(type -> type, Collectors.counting()));
    for (double share : new double[] {0.4, 0.003, 0.0001}) {
      Object type =
          Collections.min(
              countByType.keySet(),
              Comparator.comparingDouble(
                  candidate -> Math.abs(countByType.get(candidate) - share * types.size())));
      for (ColumnValue column :
          List.of(roles.time(), roles.user(), roles.money(), roles.duration())) {
        planByName.put(
            "%.2f%%, max(%s)"
                .formatted(100.0 * countByType.get(type) / types.size(), column.name()),
            Plans.aggregate(
                plans.scan(List.of(plans.compare(roles.type().name(), "=", type))),
                List.of(),
                List.of(
                    Plans.Measure.of("count"),
                    Plans.Measure.of("max", plans.column(column.name())))));
      }
    }
    List<Expression> outputs =
        Stream.of(roles.time(), roles.type(), roles.item(), roles.url())
            .map(column -> plans.column(column.name()))
            .toList();
    Stream.of(roles.session(), roles.order())
        .filter(Objects::nonNull)
        .map(ColumnValue::name)
        .forEach(
            name -> {
              List<Object> ids = listValues(plans, name, sample);
              planByName.put(
                  name,
                  new PlanNode.Sort(
                      new PlanNode.Project(
                          plans.scan(List.of(plans.compare(name, "=", ids.get(ids.size() / 2)))),
                          outputs),
                      List.of(new SortKey(0, true, false)),
                      0,
                      200));
            });
    return planByName;
  }

  private static List<Object> listValues(Plans plans, String name, List<Batch> batches) {
    ColumnReference column = (ColumnReference) plans.column(name);
    return batches.stream()
        .flatMap(
            batch ->
                IntStream.range(0, batch.rowCount())
                    .mapToObj(
                        row ->
                            Vectors.getValue(batch.getColumn(column.index()), column.type(), row)))
        .filter(Objects::nonNull)
        .toList();
  }
}
