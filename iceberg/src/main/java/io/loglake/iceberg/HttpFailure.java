package io.loglake.iceberg;

/** An error response. {@code code} is an Iceberg exception name or an S3 error code. */
final class HttpFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private final int status;
  private final String code;

  HttpFailure(int status, String code, String message) {
    super(message);
    this.status = status;
    this.code = code;
  }

  int getStatus() {
    return status;
  }

  String getCode() {
    return code;
  }
}
