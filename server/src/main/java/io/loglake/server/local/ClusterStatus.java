package io.loglake.server.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Role;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code loglake cluster status --json}. The URL lists include nodes that are down.
 */
public record ClusterStatus(
    String kafka,
    @JsonProperty("sql_urls") List<String> sqlUrls,
    @JsonProperty("http_urls") List<String> httpUrls,
    List<NodeStatus> nodes) {
  /**
   * @param pid null if the node has no process
   * @param state {@code up}, or {@code down} if the node is dead or paused
   */
  public record NodeStatus(
      String id,
      String role,
      @Nullable Long pid,
      String state,
      @JsonProperty("data_dir") String dataDirectory,
      @JsonProperty("sql_url") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sqlUrl,
      @JsonProperty("http_url") String httpUrl,
      @JsonProperty("log_file") String logFile) {
    public boolean isUp() {
      return state.equals("up");
    }
  }

  public List<NodeStatus> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role().equalsIgnoreCase(role.name())).toList();
  }

  public NodeStatus getNode(String nodeId) {
    return nodes.stream().filter(node -> node.id().equals(nodeId)).findFirst().orElseThrow();
  }

  /** Returns the SQL URL of a query node that is up. */
  public String getLiveSqlUrl() {
    return nodes.stream()
        .filter(NodeStatus::isUp)
        .map(NodeStatus::sqlUrl)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNAVAILABLE, "No query node is up: run loglake cluster start"));
  }
}
