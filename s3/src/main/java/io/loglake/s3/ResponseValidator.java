package io.loglake.s3;

import com.google.common.base.Strings;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/**
 * Makes the client retry a request whose response has status 200 but does not confirm the result,
 * such as a late error or the page of a proxy.
 */
final class ResponseValidator implements ExecutionInterceptor {
  @Override
  public void afterUnmarshalling(
      Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
    if (context.response() instanceof PutObjectResponse write
        && Strings.isNullOrEmpty(write.eTag())) {
      throw RetryableException.create("The response to a write has no ETag");
    }
    if (context.response() instanceof ListObjectsV2Response page
        && Strings.isNullOrEmpty(page.nextContinuationToken())
        && !Boolean.FALSE.equals(page.isTruncated())) {
      throw RetryableException.create(
          "A page of a listing has neither IsTruncated=false nor a continuation token");
    }
  }
}
