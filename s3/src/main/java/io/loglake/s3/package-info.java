/** An object store on an S3 bucket. */
package io.loglake.s3;
