package io.loglake.engine.function;

import io.loglake.core.type.DataType;
import java.util.List;

/** The types that the arguments are cast to, and the result type. */
public record Signature(String name, List<DataType> argumentTypes, DataType resultType) {}
