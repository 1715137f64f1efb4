package io.loglake.bench.peers;

import io.loglake.workload.analysis.AnalysisKind;
import io.loglake.workload.analysis.AnalysisQuery;
import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.sql.SqlRenderer;
import io.loglake.workload.varied.QueryScope;
import io.loglake.workload.varied.ShapeSet;
import io.loglake.workload.varied.VariedShape;
import io.loglake.workload.varied.VariedShape.ShapeClass;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A kind of query that is compared.
 *
 * @param group the shapes of one group share a geometric mean
 * @param shapeClass null for the shapes outside all classes
 * @param querySource returns an endless sequence of queries that depends only on a seed
 */
record Shape(
    String name,
    String group,
    @Nullable ShapeClass shapeClass,
    int queryCount,
    LongFunction<Stream<Query>> querySource) {
  private static final long MEASURED_SEED = 1;
  private static final int VARIED_SCAN_COUNT = 6;
  private static final int VARIED_LOOKUP_COUNT = 24;

  /** The ranges of a varied shape shrink by this factor, from the whole table to 6% of it. */
  private static final double RANGE_FACTOR = 0.57;

  /** A statement in LogLake's SQL, and in that of each peer. */
  record Query(String sql, Function<PeerSystem, String> peerSql) {
    /** Sorts {@code rows} unless the statement defines their order. */
    List<List<String>> normalizeOrder(List<List<String>> rows) {
      return sql.contains(" ORDER BY ")
          ? rows
          : rows.stream().sorted(Comparator.comparing(List::getFirst)).toList();
    }
  }

  static Shape createVaried(VariedShape shape, ShapeSet set, ComparedTable table) {
    boolean isLookup = shape.getShapeClass() == ShapeClass.LOOKUP;
    return new Shape(
        shape.name(),
        set + " " + shape.getShapeClass().name().toLowerCase(Locale.ROOT),
        shape.getShapeClass(),
        isLookup ? VARIED_LOOKUP_COUNT : VARIED_SCAN_COUNT,
        seed ->
            drawScopes(table, shape.name(), seed, isLookup)
                .map(scope -> shape.drawQuery(table.profile().getRoles(), table.rows(), scope))
                .map(
                    select ->
                        new Query(
                            new SqlRenderer(ComparedTable.NAME).renderStatement(select, ""),
                            peer -> peer.createRenderer().renderStatement(select, ""))));
  }

  static Shape createAnalysis(AnalysisKind kind, ComparedTable table) {
    ColumnRoles roles = table.profile().getRoles();
    return new Shape(
        kind.getShapeName(),
        "analysis",
        ShapeClass.ANALYSIS,
        VARIED_SCAN_COUNT,
        seed ->
            drawScopes(table, kind.getShapeName(), seed, false)
                .map(scope -> AnalysisQuery.draw(kind, roles, scope))
                .map(
                    query ->
                        new Query(
                            query.toSql(roles, ComparedTable.NAME, ""),
                            peer -> peer.renderAnalysis(query, roles))));
  }

  private static Stream<QueryScope> drawScopes(
      ComparedTable table, String shapeName, long seed, boolean isLookup) {
    SplittableRandom random = new SplittableRandom(31 * seed + shapeName.hashCode());
    return IntStream.iterate(0, index -> (index + 1) % VARIED_SCAN_COUNT)
        .mapToObj(index -> drawScope(table, random, isLookup ? 0 : index));
  }

  /** One range of each cycle ends in the past. */
  private static QueryScope drawScope(ComparedTable table, SplittableRandom random, int index) {
    long durationMillis =
        (long) (table.historyMillis() * Math.pow(RANGE_FACTOR, index) * random.nextDouble(0.97, 1));
    boolean endsNow = index != 2;
    long endMillis =
        ComparedTable.END_MILLIS
            - (endsNow ? 0 : random.nextLong(table.historyMillis() - durationMillis));
    return new QueryScope(random.nextLong(), endMillis - durationMillis, endMillis, endsNow);
  }

  List<Query> listMeasuredQueries() {
    return querySource.apply(MEASURED_SEED).limit(queryCount).toList();
  }

  boolean isLookup() {
    return shapeClass == ShapeClass.LOOKUP;
  }
}
