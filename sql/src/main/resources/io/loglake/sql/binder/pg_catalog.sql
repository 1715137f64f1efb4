-- The part of PostgreSQL's catalog that psql, drivers and BI tools read. CREATE TABLE declares a
-- catalog of objects that LogLake does not have; it is always empty.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid::oid, nspname, 10::oid AS nspowner, NULL::text[] AS nspacl
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (12000, 'system'), (13000, 'information_schema'))
  AS namespaces (oid, nspname);

CREATE VIEW pg_catalog.pg_class AS
SELECT table_oid AS oid, table_name AS relname,
  (CASE schema_name WHEN 'public' THEN 2200 ELSE 12000 END)::oid AS relnamespace,
  0::oid AS reltype, 0::oid AS reloftype, 10::oid AS relowner, 0::oid AS relam, 0::oid AS relfilenode,
  0::oid AS reltablespace, 0 AS relpages, row_count::float8 AS reltuples, 0::oid AS reltoastrelid,
  false AS relhasindex, false AS relisshared, 'p' AS relpersistence,
  CASE schema_name WHEN 'public' THEN 'r' ELSE 'v' END AS relkind, column_count AS relnatts,
  0 AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
  false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated,
  'd' AS relreplident, false AS relispartition, NULL::text[] AS relacl, options AS reloptions,
  NULL::text AS relpartbound
FROM system.relations;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT table_oid AS attrelid, column_name AS attname, type_oid AS atttypid, -1 AS attstattarget,
  typlen AS attlen, ordinal_position AS attnum, 0 AS attndims, type_modifier AS atttypmod,
  'p' AS attstorage, '' AS attcompression, NOT is_nullable AS attnotnull, false AS atthasdef,
  '' AS attidentity, '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attinhcount,
  0::oid AS attcollation, NULL::text[] AS attacl, NULL::text[] AS attoptions,
  NULL::text[] AS attfdwoptions
FROM system.columns JOIN pg_catalog.pg_type ON oid = type_oid
WHERE NOT is_hidden;

CREATE VIEW pg_catalog.pg_type AS
WITH base_types (oid, array_oid, name, display_name, length, category) AS (VALUES
  (16, 1000, 'bool', 'boolean', 1, 'B'), (17, 1001, 'bytea', 'bytea', -1, 'U'),
  (19, 1003, 'name', 'name', 64, 'S'), (20, 1016, 'int8', 'bigint', 8, 'N'),
  (21, 1005, 'int2', 'smallint', 2, 'N'), (23, 1007, 'int4', 'integer', 4, 'N'),
  (25, 1009, 'text', 'text', -1, 'S'), (26, 1028, 'oid', 'oid', 4, 'N'),
  (114, 199, 'json', 'json', -1, 'U'), (700, 1021, 'float4', 'real', 4, 'N'),
  (701, 1022, 'float8', 'double precision', 8, 'N'),
  (1043, 1015, 'varchar', 'character varying', -1, 'S'), (1082, 1182, 'date', 'date', 4, 'D'),
  (1114, 1115, 'timestamp', 'timestamp without time zone', 8, 'D'),
  (1184, 1185, 'timestamptz', 'timestamp with time zone', 8, 'D'),
  (1186, 1187, 'interval', 'interval', 16, 'T'), (1700, 1231, 'numeric', 'numeric', -1, 'N'))
SELECT oid::oid, typname, 11::oid AS typnamespace, 10::oid AS typowner, typlen, 'b' AS typtype,
  typcategory, true AS typisdefined, ',' AS typdelim, 0::oid AS typrelid, typelem::oid, typarray::oid,
  (CASE typelem WHEN 0 THEN 0 ELSE 750 END)::oid AS typinput, 0::oid AS typreceive,
  false AS typnotnull, 0::oid AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0::oid AS typcollation,
  NULL::text AS typdefault, NULL::text[] AS typacl, display_name
FROM (SELECT oid, name, length, category, 0, array_oid, display_name FROM base_types
  UNION ALL SELECT array_oid, '_' || name, -1, 'A', oid, 0, display_name || '[]' FROM base_types)
  AS types (oid, typname, typlen, typcategory, typelem, typarray, display_name);

CREATE VIEW pg_catalog.pg_roles AS
SELECT user_name AS rolname, role = 'admin' AS rolsuper, true AS rolinherit,
  role = 'admin' AS rolcreaterole, false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication,
  -1 AS rolconnlimit, '********' AS rolpassword, NULL::timestamptz AS rolvaliduntil,
  false AS rolbypassrls, NULL::text[] AS rolconfig,
  9 + row_number() OVER (ORDER BY user_name <> 'admin', user_name) AS oid
FROM system.users;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper
FROM pg_catalog.pg_roles;

CREATE VIEW pg_catalog.pg_database AS
SELECT 5::oid AS oid, current_database() AS datname, 10::oid AS datdba, 6 AS encoding,
  'c' AS datlocprovider, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit,
  1663::oid AS dattablespace, 'C' AS datcollate, 'C.UTF-8' AS datctype, NULL::text AS daticulocale,
  NULL::text[] AS datacl;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner, NULL::text[] AS spcacl,
  NULL::text[] AS spcoptions;

CREATE VIEW pg_catalog.pg_settings AS SELECT name, setting FROM system.settings;

CREATE VIEW pg_catalog.pg_stat_activity AS
SELECT current_database() AS datname, pid, user_name AS usename,
  started_at AS query_start, 'active' AS state, sql_text AS query
FROM system.recent_queries WHERE state = 'running';

CREATE VIEW pg_catalog.pg_tables AS
SELECT schema_name AS schemaname, table_name AS tablename, 'admin' AS tableowner,
  NULL::text AS tablespace, false AS hasindexes, false AS hasrules, false AS hastriggers,
  false AS rowsecurity
FROM system.relations WHERE schema_name = 'public';

CREATE VIEW pg_catalog.pg_views AS
SELECT schema_name AS schemaname, table_name AS viewname, 'admin' AS viewowner, NULL::text AS definition
FROM system.relations WHERE schema_name <> 'public';

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT table_oid AS relid, schema_name AS schemaname, table_name AS relname, row_count AS n_live_tup
FROM system.relations WHERE schema_name = 'public';

CREATE VIEW pg_catalog.pg_get_keywords() AS SELECT word, 'R' AS catcode FROM system.keywords;

CREATE TABLE pg_catalog.pg_am (oid oid, amname text, amtype text);
CREATE TABLE pg_catalog.pg_attrdef (oid oid, adrelid oid, adnum int2, adbin text);
CREATE TABLE pg_catalog.pg_auth_members (roleid oid, member oid, grantor oid, admin_option bool);
CREATE TABLE pg_catalog.pg_collation (oid oid, collname text, collnamespace oid);
CREATE TABLE pg_catalog.pg_constraint (oid oid, conname text, connamespace oid, contype text,
  condeferrable bool, condeferred bool, convalidated bool, conrelid oid, contypid oid, conindid oid,
  conparentid oid, confrelid oid, confupdtype text, confdeltype text, confmatchtype text,
  conkey int2[], confkey int2[], conbin text);
CREATE TABLE pg_catalog.pg_depend (classid oid, objid oid, objsubid int4, refclassid oid,
  refobjid oid, refobjsubid int4, deptype text);
CREATE TABLE pg_catalog.pg_description (objoid oid, classoid oid, objsubid int4, description text);
CREATE TABLE pg_catalog.pg_enum (oid oid, enumtypid oid, enumsortorder float4, enumlabel text);
CREATE TABLE pg_catalog.pg_extension (oid oid, extname text, extnamespace oid, extversion text);
CREATE TABLE pg_catalog.pg_index (indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2,
  indisunique bool, indnullsnotdistinct bool, indisprimary bool, indisclustered bool,
  indisvalid bool, indisreplident bool, indkey int2[], indclass oid[], indoption int2[],
  indexprs text, indpred text);
CREATE TABLE pg_catalog.pg_indexes (schemaname text, tablename text, indexname text, indexdef text);
CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool);
CREATE TABLE pg_catalog.pg_matviews (schemaname text, matviewname text, definition text);
CREATE TABLE pg_catalog.pg_opclass (oid oid, opcname text, opcdefault bool);
CREATE TABLE pg_catalog.pg_policy (oid oid, polname text, polrelid oid, polcmd text,
  polpermissive bool, polroles oid[], polqual text, polwithcheck text);
CREATE TABLE pg_catalog.pg_proc (oid oid, proname text, pronamespace oid, prokind text,
  prorettype oid, proargtypes oid[], proallargtypes oid[], proargmodes text[], proargnames text[]);
CREATE TABLE pg_catalog.pg_publication (oid oid, pubname text, puballtables bool);
CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]);
CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_catalog.pg_sequence (seqrelid oid, seqstart int8, seqincrement int8, seqmax int8,
  seqmin int8, seqcache int8, seqcycle bool);
CREATE TABLE pg_catalog.pg_statistic_ext (oid oid, stxrelid oid, stxname text, stxnamespace oid,
  stxstattarget int4, stxkind text[]);

CREATE FUNCTION format_type(type_oid, modifier) AS
  CASE WHEN type_oid = 1700 AND modifier::int >= 4
      THEN 'numeric(' || (modifier::int - 4) / 65536 || ',' || (modifier::int - 4) % 65536 || ')'
    WHEN type_oid = 1114 AND modifier::int >= 0 THEN 'timestamp(' || modifier || ') without time zone'
    WHEN type_oid = 1184 AND modifier::int >= 0 THEN 'timestamp(' || modifier || ') with time zone'
    ELSE regtypeout(type_oid) END;
CREATE FUNCTION regtypeout(type_oid) AS
  (SELECT display_name FROM pg_catalog.pg_type WHERE oid = type_oid);
CREATE FUNCTION to_regtype(type_name) AS
  (SELECT oid FROM pg_catalog.pg_type WHERE type_name IN (typname, display_name));
CREATE FUNCTION regnamespaceout(namespace_oid) AS
  (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = namespace_oid);
CREATE FUNCTION to_regnamespace(namespace_name) AS
  (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = namespace_name);
CREATE FUNCTION regclassout(class_oid) AS
  (SELECT CASE schema_name WHEN 'public' THEN '' ELSE schema_name || '.' END || quote_ident(table_name)
   FROM system.relations WHERE table_oid = class_oid);
CREATE FUNCTION to_regclass(class_name) AS
  (SELECT table_oid FROM system.relations
   WHERE schema_name || '.' || table_name = CASE WHEN class_name LIKE '%.%' THEN '' ELSE 'public.' END
     || CASE WHEN class_name LIKE '%"%' THEN replace(class_name, '"', '') ELSE lower(class_name) END);
CREATE FUNCTION to_regproc(function_name) AS
  (CASE WHEN function_name IN ('array_in', 'pg_catalog.array_in') THEN 750 END)::oid;

-- Tables of the schema public have identifiers from 16384 on.
CREATE FUNCTION pg_table_is_visible(class_oid) AS class_oid >= 16384;
CREATE FUNCTION pg_type_is_visible(type_oid) AS true;
CREATE FUNCTION pg_function_is_visible(function_oid) AS true;
CREATE FUNCTION pg_collation_is_visible(collation_oid) AS true;
CREATE FUNCTION pg_relation_is_publishable(class_oid) AS false;
CREATE FUNCTION pg_get_userbyid(role_oid) AS
  (SELECT rolname FROM pg_catalog.pg_roles WHERE oid = role_oid);
CREATE FUNCTION pg_encoding_to_char(encoding) AS CASE encoding WHEN 6 THEN 'UTF8' ELSE '' END;
CREATE FUNCTION pg_table_size(class) AS
  (SELECT size_bytes FROM system.tables WHERE class::text IN (table_oid::text, table_name));
CREATE FUNCTION pg_relation_size(class) AS pg_table_size(class);
CREATE FUNCTION pg_total_relation_size(class) AS pg_table_size(class);
CREATE FUNCTION pg_database_size(database) AS
  (SELECT coalesce(sum(size_bytes), 0)::bigint FROM system.tables);

-- Every user may read everything, and only administrators may create tables.
CREATE FUNCTION has_table_privilege(object, privilege) AS
  privilege ~* 'select|usage|connect' OR privilege ~* 'create' AND current_setting('is_superuser') = 'on';
CREATE FUNCTION has_table_privilege(role, object, privilege) AS privilege ~* 'select|usage|connect';
CREATE FUNCTION has_any_column_privilege(role, object, privilege) AS has_table_privilege(role, object, privilege);
CREATE FUNCTION has_schema_privilege(object, privilege) AS has_table_privilege(object, privilege);
CREATE FUNCTION has_schema_privilege(role, object, privilege) AS has_table_privilege(role, object, privilege);
CREATE FUNCTION has_database_privilege(object, privilege) AS has_table_privilege(object, privilege);

-- There are no comments, defaults, indexes, constraints, sequences or stored functions.
CREATE FUNCTION obj_description(object_oid) AS NULL::text;
CREATE FUNCTION obj_description(object_oid, catalog) AS NULL::text;
CREATE FUNCTION shobj_description(object_oid, catalog) AS NULL::text;
CREATE FUNCTION col_description(class_oid, column_number) AS NULL::text;
CREATE FUNCTION pg_get_expr(expression, class_oid) AS NULL::text;
CREATE FUNCTION pg_get_expr(expression, class_oid, is_pretty) AS NULL::text;
CREATE FUNCTION pg_get_indexdef(index_oid) AS NULL::text;
CREATE FUNCTION pg_get_indexdef(index_oid, column_number, is_pretty) AS NULL::text;
CREATE FUNCTION pg_get_constraintdef(constraint_oid) AS NULL::text;
CREATE FUNCTION pg_get_constraintdef(constraint_oid, is_pretty) AS NULL::text;
CREATE FUNCTION pg_get_viewdef(class_oid) AS NULL::text;
CREATE FUNCTION pg_get_viewdef(class_oid, is_pretty) AS NULL::text;
CREATE FUNCTION pg_get_partkeydef(class_oid) AS NULL::text;
CREATE FUNCTION pg_get_serial_sequence(table_name, column_name) AS NULL::text;
CREATE FUNCTION pg_get_statisticsobjdef_columns(statistics_oid) AS NULL::text;
CREATE FUNCTION pg_get_function_result(function_oid) AS NULL::text;
CREATE FUNCTION pg_get_function_arguments(function_oid) AS NULL::text;
CREATE FUNCTION _pg_expandarray(index_columns) AS NULL::int;
