package io.loglake.kafka;

import com.google.common.collect.Maps;
import io.loglake.ingest.KafkaSecurity;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;

/**
 * Limits the user {@code producer} to writing records, and refuses all records while a disk is
 * full. The nodes' own user may do everything else.
 */
public final class ProducerAuthorizer implements Authorizer {
  private volatile BooleanSupplier hasSpaceForRecords = () -> false;

  /** Kafka answers with the code of this exception, which producers retry, unlike a denial. */
  public static final class DiskFullException extends KafkaStorageException {
    private static final long serialVersionUID = 1L;

    private DiskFullException() {
      super("The disk of a Kafka node is full");
    }
  }

  void setSpaceCheck(BooleanSupplier check) {
    hasSpaceForRecords = check;
  }

  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext request, List<Action> actions) {
    if (request.requestType() == ApiKeys.PRODUCE.id && !hasSpaceForRecords.getAsBoolean()) {
      throw new DiskFullException();
    }
    boolean isProducer = request.principal().getName().equals(KafkaSecurity.PRODUCER_USER);
    return actions.stream()
        .map(
            action ->
                !isProducer || isNeededToProduce(action)
                    ? AuthorizationResult.ALLOWED
                    : AuthorizationResult.DENIED)
        .toList();
  }

  private static boolean isNeededToProduce(Action action) {
    String name = action.resourcePattern().name();
    boolean isWriteOrDescribe =
        action.operation() == AclOperation.WRITE || action.operation() == AclOperation.DESCRIBE;
    return switch (action.resourcePattern().resourceType()) {
      case TOPIC -> isWriteOrDescribe && !name.startsWith("__");
      case TRANSACTIONAL_ID -> isWriteOrDescribe && !name.startsWith("loglake-import-");
      case CLUSTER -> action.operation() == AclOperation.IDEMPOTENT_WRITE;
      default -> false;
    };
  }

  @Override
  public Map<Endpoint, CompletableFuture<Void>> start(AuthorizerServerInfo server) {
    return Maps.toMap(server.endpoints(), _ -> CompletableFuture.completedFuture(null));
  }

  @Override
  public List<CompletableFuture<AclCreateResult>> createAcls(
      AuthorizableRequestContext request, List<AclBinding> bindings) {
    throw new InvalidRequestException("The permissions of the bundled Kafka are fixed");
  }

  @Override
  public List<CompletableFuture<AclDeleteResult>> deleteAcls(
      AuthorizableRequestContext request, List<AclBindingFilter> filters) {
    throw new InvalidRequestException("The permissions of the bundled Kafka are fixed");
  }

  @Override
  public Iterable<AclBinding> acls(AclBindingFilter filter) {
    return List.of();
  }

  @Override
  public void configure(Map<String, ?> configuration) {}

  @Override
  public void close() {}
}
