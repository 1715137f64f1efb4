package io.loglake.ingest.json;

/**
 * Stands for one of several fields of a schema that match one column. The choice among them is made
 * for each record, because a Protobuf field can be absent.
 */
final class CompetingSink extends ValueSink {
  private final SinkContext context;
  private final ColumnBuffer column;
  private final FieldNames.Field field;
  private final ValueSink sinkWithColumn;
  private final ValueSink sinkWithoutColumn;

  CompetingSink(SinkContext context, ColumnBuffer column, FieldNames.Field field) {
    this.context = context;
    this.column = column;
    this.field = field;
    sinkWithColumn = PathSink.createSink(context, column, field.paths);
    sinkWithoutColumn = PathSink.createSink(context, null, field.paths);
  }

  /** Returns the sink of the field's value in the current record. */
  ValueSink selectSink() {
    return column.tryClaimRow(context.row, context.recordNumber, field.precedence)
        ? sinkWithColumn
        : sinkWithoutColumn;
  }
}
