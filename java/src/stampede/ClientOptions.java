package stampede;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;

/** How to reach a cluster. Null stands for the default. */
public record ClientOptions(
    String cluster,
    String token,
    Path tokenFile,
    Path caFile,
    Duration timeout,
    Duration keyRetention,
    Executor executor) {
  public static final ClientOptions DEFAULT =
      new ClientOptions(null, null, null, null, null, null, null);

  /** Sets the connection string, {@code NAME@HOST:PORT,...}. Defaults to $STAMPEDE_CLUSTER. */
  public ClientOptions withCluster(String cluster) {
    return new ClientOptions(cluster, token, tokenFile, caFile, timeout, keyRetention, executor);
  }

  /** Defaults to the content of $STAMPEDE_TOKEN_FILE, or else to $STAMPEDE_TOKEN. */
  public ClientOptions withToken(String token) {
    return new ClientOptions(cluster, token, tokenFile, caFile, timeout, keyRetention, executor);
  }

  /** Sets a token file, which the client reads again if a server refuses its content. */
  public ClientOptions withTokenFile(Path tokenFile) {
    return new ClientOptions(cluster, token, tokenFile, caFile, timeout, keyRetention, executor);
  }

  /** Enables TLS with this certificate authority. Defaults to $STAMPEDE_CA_FILE. */
  public ClientOptions withCaFile(Path caFile) {
    return new ClientOptions(cluster, token, tokenFile, caFile, timeout, keyRetention, executor);
  }

  /** Sets the default timeout of a request, retries included. Defaults to 5 seconds. */
  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(cluster, token, tokenFile, caFile, timeout, keyRetention, executor);
  }

  /** Sets how long undated idempotency keys are kept. Defaults to 24 hours. */
  public ClientOptions withKeyRetention(Duration keyRetention) {
    return new ClientOptions(cluster, token, tokenFile, caFile, timeout, keyRetention, executor);
  }

  /** Sets what runs the functions of interactive transactions. Defaults to the client's pool. */
  public ClientOptions withExecutor(Executor executor) {
    return new ClientOptions(cluster, token, tokenFile, caFile, timeout, keyRetention, executor);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "ClientOptions[cluster=" + cluster + "]";
  }

  String encodeJson() {
    return Json.encodeObject(
        "cluster", cluster,
        "token", token,
        "token_file", Objects.toString(tokenFile, null),
        "ca_file", Objects.toString(caFile, null),
        "timeout_ms", Json.encodeDuration(timeout),
        "key_retention_ms", Json.encodeDuration(keyRetention));
  }
}
