package io.loglake.scan.task;

import static io.loglake.core.ShortLists.anyMatch;
import static io.loglake.core.ShortLists.mapList;

import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces parts of a pipeline's expressions by derived columns, which kernels filter, group and
 * index like stored ones. A map key is replaced at once, and any other expression once it recurs.
 */
final class ExpressionCaching {
  /** Operators that cost about as much as reading their result, or whose literals tend to vary. */
  private static final Set<String> UNCACHED_FUNCTIONS =
      Set.of(
          "and",
          "or",
          "not",
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "in",
          "is_null",
          "is_distinct_from",
          "like",
          "ilike",
          "+",
          "-",
          "*",
          "negate");

  private static final Set<TypeKind> WIDE_KINDS =
      Set.of(TypeKind.BIGINT, TypeKind.DECIMAL, TypeKind.DOUBLE, TypeKind.TIMESTAMP);

  /** Fits the literals of a join to a table of about 4,000 rows. */
  private static final int MAX_DERIVATION_BYTES = 640 << 10;

  private final ScanScope scope;
  private final ScanPipeline pipeline;
  private final boolean allowsFailures;
  private final List<Column> columns;

  private ExpressionCaching(ScanScope scope, ScanPipeline pipeline, boolean allowsFailures) {
    this.scope = scope;
    this.pipeline = pipeline;
    this.allowsFailures = allowsFailures;
    columns = new ArrayList<>(pipeline.scan().columns());
  }

  /**
   * Returns a pipeline with the same output.
   *
   * @param allowsFailures whether the caller can start again if an expression fails on a row that
   *     the query does not select; otherwise only map keys are replaced
   */
  static ScanPipeline rewritePipeline(
      ScanScope scope, ScanPipeline pipeline, boolean allowsFailures) {
    ExpressionCaching caching = new ExpressionCaching(scope, pipeline, allowsFailures);
    List<Expression> conjuncts = mapList(pipeline.conjuncts(), caching::rewriteExpression);
    List<Expression> outputs =
        mapList(
            pipeline.outputs(),
            output ->
                TimeBinning.tryMatch(scope.snapshot(), scope.shards(), pipeline, output) != null
                        || CalendarFunctions.matches(
                            pipeline, scope.getSchema().timeFieldId(), output)
                    ? output
                    : caching.rewriteExpression(output));
    return new ScanPipeline(
        new PlanNode.TableScan(pipeline.scan().tableId(), caching.columns), conjuncts, outputs);
  }

  private Expression rewriteExpression(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    Column column = findDerivedColumn(call);
    return column != null
        ? ExpressionDerivation.addReference(columns, column)
        : new Call(
            call.function(), mapList(call.arguments(), this::rewriteExpression), call.type());
  }

  private @Nullable Column findDerivedColumn(Call call) {
    boolean isMapKey = ExpressionDerivation.isMapKey(call);
    if (!isMapKey
        && (!allowsFailures
            || UNCACHED_FUNCTIONS.contains(call.function())
            || isConversion(call)
            || hasLookupOfBucketKey(call)
            || !isCacheable(call.type())
            || !Expressions.isDeterministic(call))) {
      return null;
    }
    ExpressionDerivation derivation = ExpressionDerivation.create(columns, call);
    return isMapKey
            || (!derivation.inputs().isEmpty()
                && derivation.estimateHeapBytes() <= MAX_DERIVATION_BYTES
                && !isEvaluatedPerCode(call)
                && scope.resources().usage.recordUse(scope.table(), derivation, scope.context()))
        ? scope.table().findDerivedColumn(derivation)
        : null;
  }

  /**
   * Returns whether {@code call} is a lookup of one column or map key with codes, or any function
   * of one with a small dictionary. Filters and groupings evaluate it once per value.
   */
  private boolean isEvaluatedPerCode(Call call) {

    ExpressionCaching mapKeys = new ExpressionCaching(scope, pipeline, false);
    List<Column> inputs =
        ExpressionDerivation.create(mapKeys.columns, mapKeys.rewriteExpression(call)).inputs();
    return inputs.size() == 1
        && inputs.getFirst().type().kind() != TypeKind.MAP
        && (call.function().equals(Expressions.LOOKUP_FUNCTION)
            ? scope.dictionaries().getDictionary(inputs.getFirst()).expectsCodes()
            : scope.dictionaries().getDictionary(inputs.getFirst()).isSmall());
  }

  /** The literals of a join on the bucket key differ by shard. */
  private boolean hasLookupOfBucketKey(Expression expression) {
    return expression instanceof Call call
        && anyMatch(
            call.arguments(),
            argument ->
                hasLookupOfBucketKey(argument)
                    || (call.function().equals(Expressions.LOOKUP_FUNCTION)
                        && pipeline.isColumn(argument, scope.getSchema().bucketFieldId())));
  }

  /** A number or time in another type would take more memory than its conversion takes time. */
  private static boolean isConversion(Expression expression) {
    return expression instanceof Call call
        ? call.function().equals("cast")
            && WIDE_KINDS.contains(call.type().kind())
            && isConversion(call.arguments().getFirst())
        : expression.type().kind() != TypeKind.VARCHAR;
  }

  private static boolean isCacheable(DataType type) {
    return type.isLongBacked() || type.kind() == TypeKind.DOUBLE || type.kind() == TypeKind.VARCHAR;
  }
}
