package io.loglake.scan.ordered;

import io.loglake.core.table.Column;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanTask;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a plan.
 *
 * @param task reads {@code pipeline} from the cache, or is null if the scan is streamed
 * @param columns the columns of {@code pipeline} that operators read
 */
record ScanInput(ScanPipeline pipeline, @Nullable ScanTask task, List<Column> columns) {}
