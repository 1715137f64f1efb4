package io.loglake.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.loglake.core.cluster.NodeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One validated change of the replicated state. Replicas apply deltas in sequence. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Delta {
  /**
   * Creates a snapshot.
   *
   * @param catalogTimeMillis see {@link CatalogStateMachine.Entry}
   */
  record Commit(
      long snapshotId,
      long committedAtMillis,
      long catalogTimeMillis,
      List<TableUpdate> updates,
      @Nullable Settlement settlement)
      implements Delta {}

  /**
   * Sets a property, or deletes it if {@code value} is null.
   *
   * @param isContinued whether the next delta belongs to the same transaction
   */
  record PropertyChange(
      String key,
      @Nullable String value,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isContinued)
      implements Delta {}

  /** Registers, changes and removes nodes. */
  record MembershipChange(List<NodeInfo> nodes, List<String> removedNodeIds) implements Delta {}

  /** Advances expiry, the upload epoch or the backup. */
  record HeaderChange(CatalogState.Header header) implements Delta {}

  /** Moves the inline files named by {@code paths} into manifests. */
  record Settlement(long tableId, List<String> paths, List<ManifestReference> manifests) {}
}
