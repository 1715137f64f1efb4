package io.loglake.engine;

import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.operator.JoinTable;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The hash tables of joins whose right side reads only broadcast inputs. The first task of a query
 * that needs a table builds it, and the other tasks on the node wait for it. Thread-safe.
 */
public final class SharedJoinTables implements AutoCloseable {
  private record Key(PlanNode right, List<Integer> rightKeys) {}

  private final Set<Integer> broadcastInputIds;
  private final QueryContext context;
  private final Map<Key, CompletableFuture<Optional<JoinTable>>> tables = new ConcurrentHashMap<>();
  private final List<MemoryAccount> accounts = new ArrayList<>();
  private boolean isClosed;

  public SharedJoinTables(Set<Integer> broadcastInputIds, QueryContext context) {
    this.broadcastInputIds = broadcastInputIds;
    this.context = context;
  }

  JoinTable getTable(
      PlanNode.Join join, Supplier<BatchStream> rightInput, MemoryAccount taskMemory) {
    if (!isBroadcast(join.right())) {
      return new JoinTable(rightInput.get(), join, taskMemory);
    }
    Key key = new Key(join.right(), join.rightKeys());
    while (true) {
      CompletableFuture<Optional<JoinTable>> created = new CompletableFuture<>();
      CompletableFuture<Optional<JoinTable>> existing = tables.putIfAbsent(key, created);
      if (existing == null) {
        return buildTable(join, rightInput, key, created);
      }
      // An empty result means that the building task failed, perhaps only because it was canceled.
      Optional<JoinTable> table = taskMemory.getContext().await(existing.copy());
      if (table.isPresent()) {
        return table.get();
      }
    }
  }

  private JoinTable buildTable(
      PlanNode.Join join,
      Supplier<BatchStream> rightInput,
      Key key,
      CompletableFuture<Optional<JoinTable>> result) {
    MemoryAccount memory = new MemoryAccount(context);
    try {
      JoinTable table = new JoinTable(rightInput.get(), join, memory);
      retainAccount(memory);
      result.complete(Optional.of(table));
      return table;
    } finally {
      if (!result.isDone()) {
        memory.close();
        tables.remove(key);
        result.complete(Optional.empty());
      }
    }
  }

  private synchronized void retainAccount(MemoryAccount memory) {
    if (isClosed) {
      memory.close();
    } else {
      accounts.add(memory);
    }
  }

  private boolean isBroadcast(PlanNode node) {
    return node instanceof PlanNode.Input input
        ? broadcastInputIds.contains(input.inputId())
        : !(node instanceof PlanNode.TableScan)
            && node.getChildren().stream().allMatch(this::isBroadcast);
  }

  /** Releases the memory of all tables. */
  @Override
  public synchronized void close() {
    isClosed = true;
    accounts.forEach(MemoryAccount::close);
    accounts.clear();
    tables.clear();
  }
}
