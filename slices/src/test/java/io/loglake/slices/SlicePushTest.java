package io.loglake.slices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileReader;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.RowRange;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlicePushTest {
  private static final long TABLE_ID = 7;
  private static final EncodedFile FILE = generateFile();
  private static final List<Column> COLUMNS = EventSchema.TABLE_SCHEMA.columns().subList(1, 8);
  private static final List<Column> MAP_COLUMNS =
      EventSchema.TABLE_SCHEMA.columns().subList(17, 18);
  private static final Shard SHARD = Shard.of(new BucketRange(20_000, 21_000));

  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new HashMap<>();
  private final List<NodeInfo> nodes =
      new ArrayList<>(
          List.of(
              createNode("query", Role.QUERY, NodeInfo.State.UP),
              createNode("writer", Role.WRITER, NodeInfo.State.UP)));
  private final RpcServer server =
      new RpcServer() {
        @Override
        public void registerHandler(
            RpcMethod method, Function<byte[], CompletableFuture<byte[]>> handler) {
          handlers.put(method.name(), handler);
        }

        @Override
        public String getAddress() {
          return "";
        }
      };
  private UnaryOperator<byte[]> network = request -> request;
  private int callCount;
  private final RpcClient client =
      (_, method, request, _) -> {
        callCount++;
        return CompletableFuture.completedFuture(request)
            .thenApply(network)
            .thenCompose(Objects.requireNonNull(handlers.get(method.name())));
      };
  private final ObjectStore remoteStore = new MemoryObjectStore();
  private final NodeContext queryContext = createContext("query");
  private final SliceSubscriber subscriber =
      new SliceSubscriber(queryContext, remoteStore, () -> nodes, server, client);
  private SlicePublisher publisher = createPublisher();

  @Test
  void readsSubscribedShardsWithoutObjectStore() {
    List<Column> columns = Stream.concat(COLUMNS.stream(), MAP_COLUMNS.stream()).toList();
    Set<Shard> shards =
        Set.of(
            SHARD,
            Shard.of(new BucketRange(21_000, 40_000)),
            Shard.of(new BucketRange(65_000, 65_536)),
            new Shard(new BucketRange(0, 1), 1, 3));
    subscriber.renewSubscriptions(List.of(new Subscription(TABLE_ID, shards, columns)));

    pushFile();

    ObjectStore wholeFile = new MemoryObjectStore();
    wholeFile.writeObject(FILE.file().path(), FILE.content()).join();
    for (Shard shard : shards) {
      assertThat(readShard(subscriber, columns, shard))
          .isNotEmpty()
          .isEqualTo(readShard(wholeFile, columns, shard));
    }
  }

  @Test
  void readsOtherColumnsAndBucketsFromObjectStore() {
    subscribe();
    pushFile();
    Shard otherShard = Shard.of(new BucketRange(50_000, 51_000));
    assertThatThrownBy(() -> readShard(subscriber, MAP_COLUMNS, SHARD))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(() -> readShard(subscriber, COLUMNS, otherShard))
        .hasMessageContaining("does not exist");

    remoteStore.writeObject(FILE.file().path(), FILE.content()).join();

    assertThat(readShard(subscriber, MAP_COLUMNS, SHARD))
        .isEqualTo(readShard(remoteStore, MAP_COLUMNS, SHARD));
    assertThat(readShard(subscriber, COLUMNS, otherShard))
        .isEqualTo(readShard(remoteStore, COLUMNS, otherShard));
  }

  @Test
  void countsOnlyNodesThatReadSomething() {
    subscribe();
    assertThat(publisher.countReaders()).isEqualTo(1);

    subscriber.renewSubscriptions(List.of());

    assertThat(publisher.countReaders()).isZero();
  }

  @Test
  void countsNoMissForLookupsOrCompactedFiles() {
    List<ByteRange> ranges = List.of(new ByteRange(0, 1));
    String freshPath = BucketPaths.addBuckets("fresh.parquet", BucketRange.ALL);
    for (String path : List.of(freshPath, BucketPaths.addBuckets("old.parquet", SHARD.buckets()))) {
      remoteStore.writeObject(path, new byte[1]).join();
      subscriber.readRanges(path, ranges, ReadPriority.LOOKUP).join();
      subscriber.readRanges(path, ranges, ReadPriority.SCAN).join();
    }

    assertThat(
            queryContext.meterRegistry().counter("loglake.slices.reads", "result", "miss").count())
        .isEqualTo(1);
  }

  @Test
  void discardsCorruptedSlice() {
    subscribe();
    network =
        request -> {
          request[request.length / 2] ^= 1;
          return request;
        };

    pushFile();

    assertThatThrownBy(() -> readShard(subscriber, COLUMNS, SHARD))
        .hasMessageContaining("does not exist");
  }

  @Test
  void pushesNothingForOtherTableOrCanceledSubscription() {
    subscribe();
    subscribe();
    publisher.pushSlices(TABLE_ID + 1, FILE).join();
    assertThat(callCount).isEqualTo(1);

    subscriber.renewSubscriptions(List.of(new Subscription(TABLE_ID, Set.of(SHARD), List.of())));
    pushFile();

    assertThat(callCount).isEqualTo(2);
  }

  @Test
  void subscribesAgainAfterWriterRestart() {
    subscribe();
    nodes.set(1, createNode("writer", Role.WRITER, NodeInfo.State.DOWN));
    subscribe();
    publisher = createPublisher();
    nodes.set(1, createNode("writer", Role.WRITER, NodeInfo.State.UP));

    subscribe();
    pushFile();

    assertThat(readShard(subscriber, COLUMNS, SHARD)).isNotEmpty();
  }

  private void subscribe() {
    subscriber.renewSubscriptions(List.of(new Subscription(TABLE_ID, Set.of(SHARD), COLUMNS)));
  }

  private void pushFile() {
    publisher.pushSlices(TABLE_ID, FILE).join();
  }

  private SlicePublisher createPublisher() {
    return new SlicePublisher(createContext("writer"), () -> nodes, server, client);
  }

  /** Returns the values of a shard's pages, column by column. */
  private static List<Object> readShard(ObjectStore store, List<Column> columns, Shard shard) {
    DataFileReader reader =
        Futures.await(DataFileReader.open(store, FILE.file(), ReadPriority.SCAN));
    List<RowRange> rows =
        Futures.await(
            reader.findRowsByPageTimes(shard.buckets(), shard::overlapsTimes, ReadPriority.SCAN));
    Batch batch = Futures.await(reader.fetchRows(columns, rows, ReadPriority.SCAN)).decodeBatch();
    List<Object> values = new ArrayList<>();
    for (int column = 0; column < columns.size(); column++) {
      for (int row = 0; row < batch.rowCount(); row++) {
        values.add(Vectors.getValue(batch.columns().get(column), columns.get(column).type(), row));
      }
    }
    return values;
  }

  private static EncodedFile generateFile() {
    var batch = new EventBatchBuilder(200_000);
    EventGenerator.create(1, 1000)
        .generateEvents(
            1_800_000_000_000L,
            1_800_000_150_000L,
            _ -> true,
            event -> batch.appendEvent(event, 0, batch.getRowCount()));
    return DataFileWriter.writeLevel0File(
        EventSchema.TABLE_SCHEMA, 1000, "file", List.of(batch.build()));
  }

  private static NodeContext createContext(String nodeId) {
    return new NodeContext(
        nodeId,
        Path.of(""),
        Settings.DEFAULTS,
        1,
        1L << 30,
        0,
        Clock.systemUTC(),
        new SimpleMeterRegistry());
  }

  private static NodeInfo createNode(String nodeId, Role role, NodeInfo.State state) {
    return new NodeInfo(nodeId, Set.of(role), "", nodeId + ":1", 1, state, Map.of());
  }
}
