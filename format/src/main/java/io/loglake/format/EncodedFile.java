package io.loglake.format;

import io.loglake.core.table.DataFile;

/** The bytes of a data file, to be stored at {@code file.path()}, and its catalog entry. */
public record EncodedFile(DataFile file, byte[] content) {}
