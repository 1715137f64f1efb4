package io.loglake.query.coordinator;

import io.loglake.core.vector.Batch;
import io.loglake.query.worker.GroupBounds;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.Protocol.OutputLocation;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output of one task: rows that came with the reply, and rows that workers hold.
 *
 * @param address the worker or combiner that replied
 * @param bounds for a task with a ranking, the bounds of the rows that are at {@code locations} or
 *     were omitted, if any
 */
record TaskResult(
    List<Batch> rows,
    List<OutputLocation> locations,
    String address,
    @Nullable GroupBounds bounds) {
  static TaskResult of(List<Batch> rows) {
    return new TaskResult(rows, List.of(), "", null);
  }

  static List<Batch> listRows(List<TaskResult> results) {
    return results.stream().flatMap(result -> result.rows.stream()).toList();
  }

  static List<OutputLocation> listLocations(List<TaskResult> results) {
    return results.stream().flatMap(result -> result.locations.stream()).toList();
  }

  static List<GroupBounds> listBounds(List<TaskResult> results) {
    return results.stream().flatMap(result -> Stream.ofNullable(result.bounds)).toList();
  }

  long getSizeBytes() {
    return Protocol.computeSizeBytes(rows)
        + locations.stream().mapToLong(OutputLocation::sizeBytes).sum();
  }
}
