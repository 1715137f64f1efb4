/**
 * The blob service, which replicates and repairs immutable files, and its client {@link
 * io.loglake.blob.BlobObjectStore}.
 */
package io.loglake.blob;
