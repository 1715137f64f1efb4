package io.loglake.ingest.json;

import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Routes the members of a value through which paths pass, and at which none ends. */
final class PathSink extends ValueSink {
  private final SinkContext context;
  private final PathTree tree;
  private final IdentityHashMap<PathTree, ValueSink> sinksByChild = new IdentityHashMap<>();
  private final ObjectSink objectSink = new ObjectSink(this::matchNames);
  private final ContainerSink collectionSink = new CollectionSink();

  private PathSink(SinkContext context, PathTree tree) {
    this.context = context;
    this.tree = tree;
  }

  /** Returns the sink of a value that fills {@code column} and the columns of {@code paths}. */
  static ValueSink createSink(
      SinkContext context, @Nullable ColumnBuffer column, @Nullable PathTree paths) {
    if (paths == null) {
      return column == null ? DISCARDING : new ColumnSink(context, column);
    }
    if (column == null && !paths.isEndOfPath()) {
      return new PathSink(context, paths);
    }
    List<ColumnBuffer> columns =
        Stream.concat(Stream.ofNullable(column), paths.streamColumns()).toList();
    if (columns.size() == 1) {
      return new ColumnSink(context, columns.getFirst());
    }
    return new JsonSink(context) {
      @Override
      void finishValue() throws IOException {
        context.loadGeneratedText();
        paths.readValue(context.scanner, context.valueReader, context.row, 0);
        if (column != null) {
          context.valueReader.readValue(column, context.row, context.scanner.bytes, 0);
        }
      }
    };
  }

  @Override
  public ContainerSink startObject(FieldList fields) {
    return objectSink.bindFields(fields);
  }

  @Override
  public ContainerSink startMap() {
    return collectionSink;
  }

  @Override
  public ContainerSink startArray() {
    return collectionSink;
  }

  private ValueSink[] matchNames(List<String> names) {
    return names.stream()
        .map(PaddedText::new)
        .map(name -> getChildSink(tree.findField(name.bytes, 0, name.length)))
        .toArray(ValueSink[]::new);
  }

  private ValueSink getChildSink(@Nullable PathTree child) {
    return child == null
        ? DISCARDING
        : sinksByChild.computeIfAbsent(child, _ -> createSink(context, null, child));
  }

  private final class CollectionSink extends ContainerSink {
    @Override
    public ValueSink selectIndex(int index) {
      return getChildSink(tree.findElement(index));
    }

    @Override
    public ValueSink selectKey(byte[] bytes, int start, int length) {
      PathTree child = tree.findField(bytes, start, length);
      if (child != null) {
        child.clearRow(context.row);
      }
      return getChildSink(child);
    }
  }
}
