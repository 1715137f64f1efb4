package io.loglake.scan.funnel;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Collects the output of a funnel, part by part. */
sealed interface FunnelOutput permits LevelCounts, UnitRows {
  /** {@code sideResults} has a value for each of {@code units} from each side aggregate. */
  void addUnits(UnitResults units, KeyOrdinals ordinals, List<SideResults> sideResults);

  List<Batch> finishRows();

  /** Returns the group columns of {@code outputGroups}, with NULL keys and hidden groups. */
  static List<ColumnVector> decodeGroups(FunnelQuery query, int[] outputGroups) {
    List<ColumnVector> decoded = query.outputGrouping.decodeGroups(outputGroups);

    List<ColumnVector> columns = new ArrayList<>();
    for (int position = 0; position < query.aggregate.groupColumns().size(); position++) {
      int index = query.outputPositions.indexOf(position);
      columns.add(
          index >= 0
              ? decoded.get(index)
              : createNulls(query.aggregate.getOutputTypes().get(position), outputGroups.length));
    }
    return columns;
  }

  static ColumnVector createNulls(DataType type, int count) {
    return Vectors.createVector(type, Collections.singletonList(null))
        .gather(new int[count], count);
  }
}
