package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.sql.DefinitionExecutor.PendingDefinition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * Caches the result of a transaction's pending DDL, so that a statement does not apply every
 * earlier one again. A result stays valid until another session changes something that the DDL has
 * read. Thread-safe.
 */
final class DefinitionPreviews {
  /** One for the transaction's snapshot, and one for the latest. */
  private static final int MAX_PREVIEW_COUNT = 2;

  private final DefinitionExecutor executor;
  private final Deque<Preview> previews = new ArrayDeque<>();

  /** {@code targets} has the first {@code definitionCount} statements. */
  private record Preview(DefinitionTargets targets, int definitionCount) {}

  DefinitionPreviews(DefinitionExecutor executor) {
    this.executor = executor;
  }

  /**
   * Returns {@code snapshot} after {@code definitions}, in a batch that the caller may change.
   * Until {@link #clearPreviews}, each call's list must start with the previous one.
   */
  synchronized DefinitionTargets openPreview(
      CatalogSnapshot snapshot, List<PendingDefinition> definitions) {
    Preview start = takePreview(snapshot);
    if (definitions.isEmpty()) {
      return start.targets();
    }
    executor.replayDefinitions(
        start.targets(), definitions.subList(start.definitionCount(), definitions.size()));
    previews.addFirst(new Preview(start.targets(), definitions.size()));
    if (previews.size() > MAX_PREVIEW_COUNT) {
      previews.removeLast();
    }
    return start.targets().copyTo(snapshot).orElseThrow();
  }

  synchronized void clearPreviews() {
    previews.clear();
  }

  private Preview takePreview(CatalogSnapshot snapshot) {
    for (Iterator<Preview> iterator = previews.iterator(); iterator.hasNext(); ) {
      Preview cached = iterator.next();
      if (cached.targets().copyTo(snapshot).orElse(null) instanceof DefinitionTargets copy) {
        iterator.remove();
        return new Preview(copy, cached.definitionCount());
      }
    }
    return new Preview(new DefinitionTargets(snapshot.createValidationBatch()), 0);
  }
}
