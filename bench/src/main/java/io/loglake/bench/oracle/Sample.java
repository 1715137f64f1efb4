package io.loglake.bench.oracle;

import io.loglake.bench.query.WorkloadQuery;
import java.util.List;

/**
 * An answer that the cluster gave, with the source offsets of the snapshot that it read.
 *
 * @param nextOffsets by Kafka partition
 */
public record Sample(
    WorkloadQuery query,
    long snapshotId,
    List<Long> nextOffsets,
    MissingRows missingRows,
    List<List<String>> rows) {}
