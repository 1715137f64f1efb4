package io.loglake.ingest.json;

import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Routes the fields of an object to sinks. Names are matched once for each schema. */
final class ObjectSink extends ContainerSink {
  private final Function<List<String>, ValueSink[]> nameMatcher;
  private final Map<FieldList, ValueSink[]> sinksByFields = new WeakHashMap<>();
  private @Nullable FieldList currentFields;
  private ValueSink[] sinks = {};

  ObjectSink(Function<List<String>, ValueSink[]> nameMatcher) {
    this.nameMatcher = nameMatcher;
  }

  ObjectSink bindFields(FieldList fields) {
    if (fields != currentFields) {
      sinks = sinksByFields.computeIfAbsent(fields, _ -> nameMatcher.apply(fields.names));
      currentFields = fields;
    }
    return this;
  }

  @Override
  public ValueSink selectIndex(int index) {
    ValueSink sink = sinks[index];
    return sink instanceof CompetingSink competing ? competing.selectSink() : sink;
  }
}
