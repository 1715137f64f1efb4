CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, schema_name, owner_name AS schema_owner
FROM system.schemas;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, table_name,
  CASE WHEN is_view THEN 'VIEW' WHEN schema_name LIKE 'pg\_temp\_%' THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END AS table_type,
  'NO' AS is_insertable_into, 'NO' AS is_typed
FROM system.relations WHERE NOT is_materialized;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name,
  definition AS view_definition
FROM pg_catalog.pg_views;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, table_name, column_name,
  ordinal_position, NULL::text AS column_default,
  CASE WHEN is_nullable THEN 'YES' ELSE 'NO' END AS is_nullable,
  CASE typcategory WHEN 'A' THEN 'ARRAY' ELSE display_name END AS data_type,
  NULL::int AS character_maximum_length, NULL::int AS character_octet_length,
  CASE typname WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
    WHEN 'numeric' THEN (nullif(type_modifier, -1) - 4) / 65536 END AS numeric_precision,
  CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
  CASE WHEN typname = 'numeric' THEN (nullif(type_modifier, -1) - 4) % 65536 WHEN typname IN ('int4', 'int8') THEN 0
    END AS numeric_scale,
  CASE typname WHEN 'timestamp' THEN 3 WHEN 'timestamptz' THEN 3 WHEN 'date' THEN 0
    WHEN 'interval' THEN 6 END AS datetime_precision,
  NULL::text AS collation_name, NULL::text AS domain_name, current_database() AS udt_catalog,
  'pg_catalog' AS udt_schema, typname AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated,
  'NO' AS is_updatable
FROM system.columns JOIN pg_catalog.pg_type ON oid = type_oid
WHERE NOT is_hidden;

-- Only an owner grants privileges, or an administrator in its name.
CREATE VIEW information_schema.table_privileges AS
SELECT owner_name AS grantor, grantee_name AS grantee, current_database() AS table_catalog,
  relations.schema_name AS table_schema, relations.table_name, privilege AS privilege_type,
  CASE WHEN grantee_name = owner_name THEN 'YES' ELSE 'NO' END AS is_grantable,
  CASE WHEN privilege = 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM system.privileges JOIN system.relations ON table_oid = object_oid
WHERE column_name IS NULL;

CREATE VIEW information_schema.role_table_grants AS SELECT * FROM information_schema.table_privileges;

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, schema_name AS constraint_schema, constraint_name,
  current_database() AS table_catalog, schema_name AS table_schema, table_name, 'PRIMARY KEY' AS constraint_type
FROM system.primary_keys;

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, schema_name AS constraint_schema, constraint_name,
  current_database() AS table_catalog, schema_name AS table_schema, table_name, column_name,
  number::int AS ordinal_position, NULL::int AS position_in_unique_constraint
FROM system.primary_keys, unnest(column_names) WITH ORDINALITY AS columns (column_name, number);

CREATE VIEW information_schema.constraint_column_usage AS
SELECT constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name, column_name
FROM information_schema.key_column_usage;

CREATE TABLE information_schema.referential_constraints (constraint_catalog text,
  constraint_schema text, constraint_name text, unique_constraint_catalog text,
  unique_constraint_schema text, unique_constraint_name text, update_rule text, delete_rule text);
CREATE TABLE information_schema.routines (specific_name text, routine_catalog text,
  routine_schema text, routine_name text, routine_type text, data_type text);
