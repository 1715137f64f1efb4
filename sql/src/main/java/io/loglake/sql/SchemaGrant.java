package io.loglake.sql;

import io.loglake.sql.parser.Command;

/** One privilege of a user or role on one schema. */
public record SchemaGrant(Command.SchemaPrivilege privilege, long schemaId) {}
