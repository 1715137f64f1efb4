package io.loglake.bench.history;

import io.loglake.bench.query.Dataset;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The sizes for which the benchmark has a floor of scans a second. The goal is twice that. */
enum TableSize {
  SMALL(0.03, 300),
  MEDIUM(0.1, 100),
  LARGE(1, 20);

  final double scale;
  final double floorScansPerSecond;

  TableSize(double scale, double floorScansPerSecond) {
    this.scale = scale;
    this.floorScansPerSecond = floorScansPerSecond;
  }

  static TableSize findNearest(Dataset dataset) {
    return Collections.min(
        List.of(values()),
        Comparator.comparingDouble(size -> Math.abs(Math.log(dataset.getScale() / size.scale))));
  }

  boolean matchesDataset(Dataset dataset) {
    return Math.abs(dataset.getScale() / scale - 1) < 1e-6 && dataset.getRetention().toDays() == 30;
  }
}
