package io.loglake.kafka.patch;

import java.security.SecureRandom;
import java.util.Optional;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NodeApiVersions;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AllocateProducerIdsResponse;
import org.apache.kafka.server.common.ControllerRequestCompletionHandler;
import org.apache.kafka.server.common.NodeToControllerChannelManager;

/**
 * A broker's channel to the controller that gives producer ids random upper bits. An emptied or
 * rolled-back metadata log allocates ids that running producers still have, and Kafka discards one
 * such producer's batches as retries of the other's.
 */
final class ProducerIdChannel implements NodeToControllerChannelManager {
  private final NodeToControllerChannelManager delegate;

  /** Constant, because a running broker requires increasing ids. */
  private final long idOffset = new SecureRandom().nextLong(1, 1 << 30) << Integer.SIZE;

  ProducerIdChannel(NodeToControllerChannelManager delegate) {
    this.delegate = delegate;
  }

  @Override
  public void sendRequest(
      AbstractRequest.Builder<? extends AbstractRequest> request,
      ControllerRequestCompletionHandler handler) {
    delegate.sendRequest(
        request,
        new ControllerRequestCompletionHandler() {
          @Override
          public void onComplete(ClientResponse response) {
            if (response.responseBody() instanceof AllocateProducerIdsResponse block) {
              block.data().setProducerIdStart(block.data().producerIdStart() + idOffset);
            }
            handler.onComplete(response);
          }

          @Override
          public void onTimeout() {
            handler.onTimeout();
          }
        });
  }

  @Override
  public void start() {
    delegate.start();
  }

  @Override
  public void shutdown() throws InterruptedException {
    delegate.shutdown();
  }

  @Override
  public Optional<NodeApiVersions> controllerApiVersions() {
    return delegate.controllerApiVersions();
  }

  @Override
  public long getTimeoutMs() {
    return delegate.getTimeoutMs();
  }
}
