-- The part of PostgreSQL's catalog that psql, drivers and BI tools read. CREATE TABLE declares a
-- catalog of objects that LogLake does not have; it is always empty.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT schema_oid AS oid, schema_name AS nspname, owner_oid AS nspowner, acl AS nspacl
FROM system.schemas;

-- relhasindex is false, so that pg_dump writes a primary key once, among the options of its table.
CREATE VIEW pg_catalog.pg_class AS
SELECT table_oid AS oid, table_name AS relname,
  schema_oid AS relnamespace,
  0::oid AS reltype, 0::oid AS reloftype, owner_oid AS relowner, (CASE WHEN is_index THEN 403 ELSE 0 END)::oid AS relam, 0::oid AS relfilenode,
  0::oid AS reltablespace, 0 AS relpages,
  (CASE WHEN NOT is_view THEN coalesce(row_count, -1) END)::float8 AS reltuples, 0::oid AS reltoastrelid,
  false AS relhasindex, false AS relisshared, CASE WHEN schema_name LIKE 'pg\_temp\_%' THEN 't' ELSE 'p' END AS relpersistence,
  CASE WHEN is_view THEN 'v' WHEN is_materialized THEN 'm' WHEN is_index THEN 'i' ELSE 'r' END AS relkind, column_count AS relnatts,
  0 AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
  false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated,
  'd' AS relreplident, false AS relispartition, acl AS relacl,
  CASE WHEN options <> ARRAY['source=none'] THEN options END AS reloptions,
  NULL::text AS relpartbound, 0::oid AS relfrozenxid, 0::oid AS relminmxid
FROM (SELECT table_oid, table_name, schema_name, schema_oid, owner_oid, row_count, column_count, is_view,
    is_materialized, false AS is_index, acl, options FROM system.relations
  UNION ALL SELECT index_oid, constraint_name, r.schema_name, schema_oid, owner_oid, NULL, cardinality(column_names), false,
    false, true, NULL, NULL FROM system.primary_keys JOIN system.relations r USING (table_oid)) AS relations;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT table_oid AS attrelid, column_name AS attname, type_oid AS atttypid, -1 AS attstattarget,
  typlen AS attlen, ordinal_position AS attnum, 0 AS attndims, type_modifier AS atttypmod,
  'p' AS attstorage, 'i' AS attalign, '' AS attcompression, NOT is_nullable AS attnotnull, false AS atthasdef,
  false AS atthasmissing, '' AS attidentity, '' AS attgenerated, is_dropped AS attisdropped, true AS attislocal,
  0 AS attinhcount, 0::oid AS attcollation, NULL::text[] AS attacl, NULL::text[] AS attoptions,
  NULL::text[] AS attfdwoptions, NULL::text AS attmissingval
FROM (SELECT table_oid, column_name, type_oid, typlen, ordinal_position, type_modifier, is_nullable, false AS is_dropped
  FROM system.columns JOIN pg_catalog.pg_type ON oid = type_oid WHERE NOT is_hidden
  UNION ALL SELECT table_oid, '........pg.dropped.' || ordinal_position || '........', type_oid, -1, ordinal_position, -1, true, true
  FROM system.dropped_columns) AS attributes;

CREATE VIEW pg_catalog.pg_type AS
WITH base_types (oid, array_oid, name, display_name, length, category, input_oid, output_oid, receive_oid, send_oid) AS (VALUES
  (16, 1000, 'bool', 'boolean', 1, 'B', 1242, 1243, 2436, 2437),
  (17, 1001, 'bytea', 'bytea', -1, 'U', 1244, 31, 2412, 2413),
  (19, 1003, 'name', 'name', 64, 'S', 34, 35, 2422, 2423),
  (20, 1016, 'int8', 'bigint', 8, 'N', 460, 461, 2408, 2409),
  (21, 1005, 'int2', 'smallint', 2, 'N', 38, 39, 2404, 2405),
  (23, 1007, 'int4', 'integer', 4, 'N', 42, 43, 2406, 2407),
  (25, 1009, 'text', 'text', -1, 'S', 46, 47, 2414, 2415),
  (26, 1028, 'oid', 'oid', 4, 'N', 1798, 1799, 2418, 2419),
  (114, 199, 'json', 'json', -1, 'U', 321, 322, 323, 324),
  (700, 1021, 'float4', 'real', 4, 'N', 200, 201, 2424, 2425),
  (701, 1022, 'float8', 'double precision', 8, 'N', 214, 215, 2426, 2427),
  (18, 1002, 'char', '"char"', 1, 'Z', 1245, 33, 2434, 2435),
  (2950, 2951, 'uuid', 'uuid', 16, 'U', 2952, 2953, 2961, 2962),
  (3802, 3807, 'jsonb', 'jsonb', -1, 'U', 3806, 3804, 3805, 3803),
  (1043, 1015, 'varchar', 'character varying', -1, 'S', 1046, 1047, 2432, 2433),
  (1082, 1182, 'date', 'date', 4, 'D', 1084, 1085, 2468, 2469),
  (1114, 1115, 'timestamp', 'timestamp without time zone', 8, 'D', 1312, 1313, 2474, 2475),
  (1184, 1185, 'timestamptz', 'timestamp with time zone', 8, 'D', 1150, 1151, 2476, 2477),
  (1186, 1187, 'interval', 'interval', 16, 'T', 1160, 1161, 2478, 2479),
  (1700, 1231, 'numeric', 'numeric', -1, 'N', 1701, 1702, 2460, 2461))
SELECT oid::oid, typname, 11::oid AS typnamespace, 10::oid AS typowner, typlen,
  'b'::"char" AS typtype, typcategory, true AS typisdefined, ','::"char" AS typdelim,
  0::oid AS typrelid, typelem::oid, typarray::oid,
  typinput::regproc, typoutput::regproc, typreceive::regproc, typsend::regproc,
  'p' AS typstorage, false AS typnotnull, 0::oid AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0::oid AS typcollation,
  NULL::text AS typdefault, NULL::text[] AS typacl, display_name
FROM (SELECT oid, name, length, category, 0, array_oid, display_name, input_oid, output_oid, receive_oid, send_oid FROM base_types
  UNION ALL SELECT array_oid, '_' || name, -1, 'A', oid, 0, display_name || '[]', 750, 751, 2400, 2401 FROM base_types)
  AS types (oid, typname, typlen, typcategory, typelem, typarray, display_name, typinput, typoutput, typreceive, typsend);

CREATE VIEW pg_catalog.pg_roles AS
SELECT name AS rolname, kind = 'admin' AS rolsuper, true AS rolinherit,
  kind = 'admin' AS rolcreaterole, false AS rolcreatedb, can_login AS rolcanlogin, false AS rolreplication,
  -1 AS rolconnlimit, '********' AS rolpassword, NULL::timestamptz AS rolvaliduntil,
  false AS rolbypassrls, NULL::text[] AS rolconfig,
  role_oid AS oid
FROM system.roles;

CREATE VIEW pg_catalog.pg_auth_members AS
SELECT granted.role_oid AS roleid, members.role_oid AS member, 10::oid AS grantor, false AS admin_option
FROM (SELECT role_oid, unnest(member_of) AS granted_name FROM system.roles) AS members
  JOIN system.roles AS granted ON granted.name = granted_name;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper
FROM pg_catalog.pg_roles WHERE rolcanlogin;

CREATE VIEW pg_catalog.pg_database AS
SELECT 5::oid AS oid, current_database() AS datname, 10::oid AS datdba, 6 AS encoding,
  'c' AS datlocprovider, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit,
  1663::oid AS dattablespace, 'C' AS datcollate, 'C.UTF-8' AS datctype, NULL::text AS daticulocale,
  NULL::text[] AS datacl;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner, NULL::text[] AS spcacl,
  NULL::text[] AS spcoptions;

CREATE VIEW pg_catalog.pg_settings AS SELECT name, setting FROM system.settings;

CREATE VIEW pg_catalog.pg_cursors AS SELECT name FROM system.cursors;

CREATE VIEW pg_catalog.pg_stat_activity AS
SELECT current_database() AS datname, pid, user_name AS usename,
  started_at AS query_start, 'active' AS state, sql_text AS query
FROM system.recent_queries WHERE state = 'running';

CREATE VIEW pg_catalog.pg_tables AS
SELECT schema_name AS schemaname, table_name AS tablename, owner_name AS tableowner,
  NULL::text AS tablespace, false AS hasindexes, false AS hasrules, false AS hastriggers,
  false AS rowsecurity
FROM system.relations WHERE NOT is_view AND NOT is_materialized;

CREATE VIEW pg_catalog.pg_matviews AS
SELECT schema_name AS schemaname, table_name AS matviewname, owner_name AS matviewowner,
  NULL::text AS tablespace, false AS hasindexes, true AS ispopulated, definition
FROM system.relations WHERE is_materialized;

CREATE VIEW pg_catalog.pg_views AS
SELECT schema_name AS schemaname, table_name AS viewname, owner_name AS viewowner, definition
FROM system.relations WHERE is_view;

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT table_oid AS relid, schema_name AS schemaname, table_name AS relname, row_count AS n_live_tup
FROM system.relations WHERE NOT is_view;

CREATE VIEW pg_catalog.pg_statio_all_tables AS
SELECT relid, schemaname, relname FROM pg_catalog.pg_stat_user_tables;

CREATE VIEW pg_catalog.pg_description AS
SELECT object_oid AS objoid, (CASE WHEN is_schema THEN 2615 ELSE 1259 END)::oid AS classoid,
  column_number AS objsubid, description
FROM system.comments;

-- The rule of a view has the view's OID.
CREATE VIEW pg_catalog.pg_rewrite AS
SELECT table_oid AS oid, '_RETURN' AS rulename, table_oid AS ev_class, '1' AS ev_type,
  'O' AS ev_enabled, true AS is_instead
FROM system.relations WHERE is_materialized OR is_view AND schema_name <> 'system';

-- The schema system and its tables are members of a built-in extension, so that pg_dump omits them.
CREATE VIEW pg_catalog.pg_extension AS
SELECT 11999::oid AS oid, 'loglake' AS extname, 10::oid AS extowner, 11::oid AS extnamespace, false AS extrelocatable,
  '1.0' AS extversion, NULL::oid[] AS extconfig, NULL::text[] AS extcondition;

CREATE VIEW pg_catalog.pg_depend AS
SELECT classid::oid, objid, 0 AS objsubid, refclassid::oid, refobjid, 0 AS refobjsubid, deptype
FROM (SELECT 2618, oid, 1259, ev_class, 'i' FROM pg_catalog.pg_rewrite
  UNION ALL SELECT 2618, view_oid, 1259, relation_oid, 'n' FROM system.view_dependencies
  UNION ALL SELECT 1259, table_oid, 2615, schema_oid, 'n' FROM system.relations
  UNION ALL SELECT 1259, table_oid, 3079, 11999::oid, 'e' FROM system.relations WHERE schema_name = 'system'
  UNION ALL SELECT 2615, 12000::oid, 3079, 11999::oid, 'e') AS dependencies (classid, objid, refclassid, refobjid, deptype);

CREATE VIEW pg_catalog.pg_get_keywords() AS SELECT word, 'R' AS catcode FROM system.keywords;

CREATE VIEW pg_catalog.pg_am AS
SELECT 403::oid AS oid, 'btree' AS amname, 'i' AS amtype, 0::oid AS amhandler;

CREATE VIEW pg_catalog.pg_constraint AS
SELECT index_oid AS oid, constraint_name AS conname, schema_oid AS connamespace, 'p' AS contype,
  false AS condeferrable, false AS condeferred, true AS convalidated, table_oid AS conrelid, 0::oid AS contypid,
  index_oid AS conindid, 0::oid AS conparentid, 0::oid AS confrelid, ' ' AS confupdtype, ' ' AS confdeltype,
  ' ' AS confmatchtype, column_numbers AS conkey, NULL::int2[] AS confkey, NULL::text AS conbin
FROM system.primary_keys JOIN system.schemas USING (schema_name);

CREATE VIEW pg_catalog.pg_index AS
SELECT index_oid AS indexrelid, table_oid AS indrelid, cardinality(column_numbers) AS indnatts,
  cardinality(column_numbers) AS indnkeyatts, true AS indisunique, false AS indnullsnotdistinct,
  true AS indisprimary, false AS indisclustered, true AS indisvalid, false AS indisreplident,
  column_numbers AS indkey, NULL::oid[] AS indclass, NULL::int2[] AS indoption, NULL::text AS indexprs,
  NULL::text AS indpred, true AS indisready
FROM system.primary_keys;

CREATE VIEW pg_catalog.pg_indexes AS
SELECT schema_name AS schemaname, table_name AS tablename, constraint_name AS indexname,
  pg_get_indexdef(index_oid) AS indexdef
FROM system.primary_keys;

CREATE TABLE pg_catalog.pg_attrdef (oid oid, adrelid oid, adnum int2, adbin text);
CREATE TABLE pg_catalog.pg_collation (oid oid, collname text, collnamespace oid,
  collowner oid, collencoding int4);
CREATE TABLE pg_catalog.pg_enum (oid oid, enumtypid oid, enumsortorder float4, enumlabel text);
CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool);
CREATE TABLE pg_catalog.pg_opclass (oid oid, opcname text, opcdefault bool,
  opcmethod oid, opcnamespace oid, opcowner oid);
CREATE TABLE pg_catalog.pg_policy (oid oid, polname text, polrelid oid, polcmd text,
  polpermissive bool, polroles oid[], polqual text, polwithcheck text);
CREATE TABLE pg_catalog.pg_proc (oid oid, proname text, pronamespace oid, prokind text,
  prorettype oid, proargtypes oid[], proallargtypes oid[], proargmodes text[], proargnames text[],
  prolang oid, pronargs int2, proacl text[], proowner oid);
CREATE TABLE pg_catalog.pg_publication (oid oid, pubname text, puballtables bool,
  pubowner oid, pubinsert bool, pubupdate bool, pubdelete bool, pubtruncate bool, pubviaroot bool);
CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]);
CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_catalog.pg_sequence (seqrelid oid, seqstart int8, seqincrement int8, seqmax int8,
  seqmin int8, seqcache int8, seqcycle bool);
CREATE TABLE pg_catalog.pg_statistic_ext (oid oid, stxrelid oid, stxname text, stxnamespace oid,
  stxstattarget int4, stxkind text[],
  stxowner oid);

-- Only pg_dump reads these.
CREATE TABLE pg_catalog.pg_amop (oid oid, amopfamily oid);
CREATE TABLE pg_catalog.pg_amproc (oid oid, amprocfamily oid);
CREATE TABLE pg_catalog.pg_cast (oid oid, castsource oid, casttarget oid, castfunc oid, castcontext text, castmethod text);
CREATE TABLE pg_catalog.pg_conversion (oid oid, conname text, connamespace oid, conowner oid);
CREATE TABLE pg_catalog.pg_default_acl (oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype text, defaclacl text[]);
CREATE TABLE pg_catalog.pg_event_trigger (oid oid, evtname text, evtevent text, evtowner oid, evtfoid oid,
  evtenabled text, evttags text[]);
CREATE TABLE pg_catalog.pg_foreign_data_wrapper (oid oid, fdwname text, fdwowner oid, fdwhandler oid,
  fdwvalidator oid, fdwacl text[], fdwoptions text[]);
CREATE TABLE pg_catalog.pg_foreign_server (oid oid, srvname text, srvowner oid, srvfdw oid, srvtype text,
  srvversion text, srvacl text[], srvoptions text[]);
CREATE TABLE pg_catalog.pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_catalog.pg_init_privs (objoid oid, classoid oid, objsubid int4, privtype text, initprivs text[]);
CREATE TABLE pg_catalog.pg_language (oid oid, lanname text, lanowner oid, lanispl bool, lanpltrusted bool,
  lanplcallfoid oid, laninline oid, lanvalidator oid, lanacl text[]);
CREATE TABLE pg_catalog.pg_largeobject_metadata (oid oid, lomowner oid, lomacl text[]);
CREATE TABLE pg_catalog.pg_operator (oid oid, oprname text, oprnamespace oid, oprowner oid, oprkind text,
  oprleft oid, oprright oid, oprcode oid);
CREATE TABLE pg_catalog.pg_opfamily (oid oid, opfmethod oid, opfname text, opfnamespace oid, opfowner oid);
CREATE TABLE pg_catalog.pg_seclabels (objoid oid, classoid oid, objsubid int4, provider text, label text);
CREATE TABLE pg_catalog.pg_subscription (oid oid, subdbid oid, subname text, subowner oid, subbinary bool,
  substream bool, subtwophasestate text, subdisableonerr bool, subconninfo text, subslotname text,
  subsynccommit text, subpublications text[]);
CREATE TABLE pg_catalog.pg_transform (oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid);
CREATE TABLE pg_catalog.pg_trigger (oid oid, tgrelid oid, tgparentid oid, tgname text, tgfoid oid,
  tgenabled text, tgisinternal bool);
CREATE TABLE pg_catalog.pg_ts_config (oid oid, cfgname text, cfgnamespace oid, cfgowner oid, cfgparser oid);
CREATE TABLE pg_catalog.pg_ts_dict (oid oid, dictname text, dictnamespace oid, dictowner oid, dicttemplate oid,
  dictinitoption text);
CREATE TABLE pg_catalog.pg_ts_parser (oid oid, prsname text, prsnamespace oid, prsstart oid, prstoken oid,
  prsend oid, prsheadline oid, prslextype oid);
CREATE TABLE pg_catalog.pg_ts_template (oid oid, tmplname text, tmplnamespace oid, tmplinit oid, tmpllexize oid);

CREATE FUNCTION acldefault(object_kind, owner_oid) AS
  format_owner_acl(CASE object_kind::text WHEN 'r' THEN 'arwdDxt' WHEN 'n' THEN 'UC' ELSE 'U' END, resolve_role_name(owner_oid));
CREATE FUNCTION format_owner_acl(letters, owner_name) AS
  ARRAY[quote_ident(owner_name) || '=' || letters || '/' || quote_ident(owner_name)];

CREATE FUNCTION format_type(type_oid, modifier) AS
  CASE WHEN type_oid IN (1700, 1231) AND modifier::int >= 4
      THEN 'numeric(' || (modifier::int - 4) / 65536 || ',' || (modifier::int - 4) % 65536 || ')'
        || CASE WHEN type_oid = 1231 THEN '[]' ELSE '' END
    WHEN type_oid = 1114 AND modifier::int >= 0 THEN 'timestamp(' || modifier || ') without time zone'
    WHEN type_oid = 1184 AND modifier::int >= 0 THEN 'timestamp(' || modifier || ') with time zone'
    ELSE (SELECT display_name FROM pg_catalog.pg_type WHERE oid = type_oid) END;

-- A cast of text to regX calls regXin, and a conversion of regX to text calls regXout.
CREATE FUNCTION parse_oid(kind, object_name, object_oid) AS
  CASE WHEN object_name ~ '^[0-9]+$' THEN try_cast(object_name AS bigint)
    WHEN object_name = '-' THEN 0
    WHEN CASE kind WHEN 'relation' THEN check_relation_exists(object_oid IS NOT NULL, object_name)
      ELSE check_object_exists(object_oid IS NOT NULL, kind || ' "' || object_name || '"') END
      THEN object_oid::bigint END;
CREATE FUNCTION regtypein(type_name) AS parse_oid('type', type_name, to_regtype(type_name));
CREATE FUNCTION regtypeout(type_oid) AS
  format_oid(type_oid, (SELECT array_agg(oid ORDER BY oid) FROM pg_catalog.type_names),
    (SELECT array_agg(display_name ORDER BY oid) FROM pg_catalog.type_names));
CREATE FUNCTION to_regtype(type_name) AS
  (SELECT oid FROM pg_catalog.type_names WHERE normalize_type_name(type_name) IN (typname, display_name, element_name || '[]'))::regtype;
CREATE FUNCTION normalize_type_name(type_name) AS
  regexp_replace(regexp_replace(regexp_replace(regexp_replace(regexp_replace(
    lower(trim(type_name)), '^int($|\[)', 'int4\1'), '^decimal', 'numeric'), '^float($|\[)', 'float8\1'),
    '^pg_catalog\.', ''), ' *\([0-9, ]+\)', '');
-- psql's \df names the type trigger.
CREATE VIEW pg_catalog.type_names AS
SELECT oid, typname, display_name, CASE WHEN typelem <> 0 THEN substr(typname, 2) END AS element_name
FROM pg_catalog.pg_type UNION ALL SELECT 2279::oid, 'trigger', 'trigger', NULL;
CREATE FUNCTION regnamespacein(namespace_name) AS
  parse_oid('schema', namespace_name, to_regnamespace(namespace_name));
CREATE FUNCTION regnamespaceout(namespace_oid) AS
  format_oid(namespace_oid, (SELECT array_agg(oid ORDER BY oid) FROM pg_catalog.pg_namespace),
    (SELECT array_agg(nspname ORDER BY oid) FROM pg_catalog.pg_namespace));
CREATE FUNCTION to_regnamespace(namespace_name) AS
  (SELECT oid FROM pg_catalog.pg_namespace
   WHERE '.' || nspname = qualify_relation_name(namespace_name))::regnamespace;
CREATE FUNCTION regprocin(function_name) AS parse_oid('stored function', function_name, to_regproc(function_name));
CREATE FUNCTION regprocout(function_oid) AS
  format_oid(function_oid, (SELECT array_agg(oid ORDER BY oid) FROM pg_catalog.type_functions),
    (SELECT array_agg(proname ORDER BY oid) FROM pg_catalog.type_functions));
CREATE FUNCTION to_regproc(function_name) AS
  (SELECT oid FROM pg_catalog.type_functions WHERE proname = regexp_replace(function_name, '^pg_catalog\.', ''))::regproc;
-- Drivers such as ADBC select a type's decoder by the name of its receive function.
CREATE VIEW pg_catalog.type_functions AS
SELECT CASE suffix WHEN 'in' THEN typinput::oid WHEN 'out' THEN typoutput::oid
    WHEN 'recv' THEN typreceive::oid ELSE typsend::oid END AS oid,
  CASE WHEN typelem <> 0 THEN 'array_'
    WHEN typname IN ('uuid', 'json', 'jsonb', 'date', 'timestamp', 'timestamptz', 'interval', 'numeric') THEN typname || '_'
    ELSE typname END || suffix AS proname
FROM pg_catalog.pg_type CROSS JOIN (VALUES ('in'), ('out'), ('recv'), ('send')) AS suffixes (suffix)
WHERE typelem = 0 OR typname = '_bool';
CREATE FUNCTION regclassin(class_name) AS parse_oid('relation', class_name, to_regclass(class_name));
CREATE FUNCTION regclassout(class_oid) AS
  format_oid(class_oid,
    (SELECT array_agg(table_oid ORDER BY table_oid) FROM system.relations) || list_unlisted_oids(),
    (SELECT array_agg(CASE WHEN is_visible THEN '' ELSE quote_ident(schema_name) || '.' END || quote_ident(table_name)
       ORDER BY table_oid) FROM system.relations) || list_unlisted_names());
CREATE FUNCTION to_regclass(class_name) AS
  coalesce(find_listed_oid(class_name), nullif(find_named_relation(class_name), 0),
    element_at(list_unlisted_oids(), array_position(list_unlisted_names(),
      regexp_replace(qualify_relation_name(class_name), '^(pg_catalog)?\.pg_', 'pg_'))))::regclass;
CREATE FUNCTION find_listed_oid(class_name) AS
  (SELECT table_oid
   FROM (SELECT table_oid, schema_name || '.' || table_name AS lookup_name FROM system.relations
         UNION ALL SELECT table_oid, '.' || table_name FROM system.relations WHERE is_visible) AS relations
   WHERE lookup_name = qualify_relation_name(class_name));
-- This is NULL for the tables of pg_catalog, and for those that the user may not read.
CREATE FUNCTION get_listed_oid(class_name) AS
  CASE WHEN class_name ~ '^[0-9]+$' THEN try_cast(class_name AS bigint)::oid
    ELSE coalesce(find_listed_oid(class_name), CASE WHEN check_relation_exists(
      is_catalog_name(class_name) OR coalesce(find_named_relation(class_name) <> 0, is_role(current_user, 'restricted')),
      class_name) THEN NULL::oid END) END;
CREATE FUNCTION is_catalog_name(class_name) AS
  qualify_relation_name(class_name) ~ '^((pg_catalog)?\.pg_|information_schema\.)';
-- The subqueries of these functions are uncorrelated, so they become constants and add no joins.
CREATE FUNCTION is_role(role_name, kind_pattern) AS
  array_contains((SELECT coalesce(array_agg(name), '{}') FROM system.roles WHERE kind LIKE kind_pattern), role_name);

CREATE FUNCTION pg_table_is_visible(class_oid) AS
  array_contains((SELECT coalesce(array_agg(table_oid::bigint), '{}') FROM system.relations WHERE is_visible),
    class_oid::oid::bigint);
CREATE FUNCTION pg_type_is_visible(type_oid) AS true;
CREATE FUNCTION pg_function_is_visible(function_oid) AS true;
CREATE FUNCTION pg_collation_is_visible(collation_oid) AS true;
CREATE FUNCTION pg_relation_is_publishable(class_oid) AS false;
CREATE FUNCTION pg_get_userbyid(role_oid) AS
  (SELECT rolname FROM pg_catalog.pg_roles WHERE oid = role_oid);
CREATE FUNCTION pg_encoding_to_char(encoding) AS CASE encoding WHEN 6 THEN 'UTF8' ELSE '' END;
CREATE FUNCTION pg_table_size(class) AS
  get_table_size(get_listed_oid(class::text));
CREATE FUNCTION get_table_size(class_oid) AS
  CASE WHEN class_oid IS NOT NULL THEN (SELECT size_bytes FROM system.relations WHERE table_oid = class_oid) END;
CREATE FUNCTION pg_relation_size(class) AS pg_table_size(class);
CREATE FUNCTION pg_total_relation_size(class) AS pg_table_size(class);
CREATE FUNCTION pg_database_size(database) AS
  (SELECT CASE WHEN count(size_bytes) = count(*) THEN coalesce(sum(size_bytes), 0)::bigint END
   FROM system.relations WHERE NOT is_view);

CREATE FUNCTION resolve_role_name(name_or_oid) AS
  coalesce(element_at((SELECT array_agg(name ORDER BY role_oid) FROM system.roles), try_cast(name_or_oid::text AS int) - 9),
    name_or_oid::text);
-- A role name has no control character.
CREATE FUNCTION list_effective_roles(role_name) AS
  string_to_array(element_at(
    (SELECT array_agg(array_to_string(effective_roles, chr(10)) ORDER BY role_oid) FROM system.roles),
    array_position((SELECT array_agg(name ORDER BY role_oid) FROM system.roles), role_name)), chr(10));
CREATE FUNCTION pg_has_role(grantee, granted, privilege) AS
  is_role_member(resolve_role_name(grantee), resolve_role_name(granted), privilege);
CREATE FUNCTION pg_has_role(granted, privilege) AS pg_has_role(current_user, granted, privilege);
CREATE FUNCTION is_role_member(role_name, granted_name, privilege) AS
  CASE WHEN check_role_exists(is_role(role_name, '%'), role_name) AND check_role_exists(is_role(granted_name, '%'), granted_name)
    THEN is_role(role_name, 'admin')
      OR privilege ~* '(member|usage) *(,|$)' AND array_contains(list_effective_roles(role_name), granted_name) END;
CREATE FUNCTION has_table_privilege(grantee, object, privileges) AS
  has_named_privilege(grantee, object, privileges, '');
CREATE FUNCTION has_table_privilege(object, privileges) AS has_table_privilege(current_user, object, privileges);
CREATE FUNCTION has_any_column_privilege(grantee, object, privileges) AS
  has_named_privilege(grantee, object, privileges, '.*');
CREATE FUNCTION has_any_column_privilege(object, privileges) AS has_any_column_privilege(current_user, object, privileges);
CREATE FUNCTION has_column_privilege(grantee, object, name_or_number, privileges) AS
  has_named_privilege(grantee, object, privileges, '.' || quote_ident(name_or_number::text));
CREATE FUNCTION has_column_privilege(object, name_or_number, privileges) AS
  has_column_privilege(current_user, object, name_or_number, privileges);
CREATE FUNCTION has_named_privilege(grantee, object, privileges, column_suffix) AS
  has_relation_privilege(resolve_role_name(grantee), object::text, get_listed_oid(object::text),
    parse_table_privileges(privileges), column_suffix);
CREATE FUNCTION has_relation_privilege(role_name, class_name, class_oid, privileges, column_suffix) AS
  CASE WHEN class_name IS NULL OR privileges IS NULL OR check_role_exists(is_role(role_name, '%'), role_name) IS NULL
      OR NOT array_contains((SELECT array_agg(table_oid) FROM system.relations), class_oid) THEN NULL
    WHEN is_role(role_name, 'admin') THEN true
    WHEN array_contains(privileges, 'SELECT')
      AND (is_role(role_name, 'read_only') OR class_oid IS NULL AND is_catalog_name(class_name)) THEN true
    WHEN check_grants_visible(array_contains(list_effective_roles(current_user), role_name) OR is_role(current_user, 'admin')
        OR is_role(current_user, 'read_only') AND privileges = ARRAY['SELECT'], role_name)
      THEN has_grant(role_name, privileges, class_oid::text)
        OR has_grant(role_name, privileges, class_oid::text || column_suffix) END;
CREATE FUNCTION has_grant(role_name, privileges, object_key) AS
  coalesce(format_grant_keys(privileges, list_effective_roles(role_name), object_key) && list_grant_keys(), false);
-- A key has the privilege, the object's OID and the grantee. The OID of a column grant has a suffix.
CREATE FUNCTION list_grant_keys() AS
  (SELECT coalesce(array_agg(privilege || ' ' || object_oid::text || suffix || ' ' || grantee_name), '{}')
   FROM (SELECT privilege, object_oid, grantee_name, unnest(CASE WHEN grants.column_name IS NULL THEN ARRAY['']
           ELSE ARRAY['.*', '.' || quote_ident(grants.column_name), '.' || quote_ident(ordinal_position::text)] END) AS suffix
         FROM system.privileges AS grants
           LEFT JOIN system.columns ON table_oid = object_oid AND columns.column_name = grants.column_name) AS keys);
CREATE FUNCTION has_schema_privilege(grantee, object, privileges) AS
  has_namespace_privilege(resolve_role_name(grantee), object::text,
    coalesce(element_at((SELECT array_agg(schema_oid::bigint ORDER BY schema_oid) FROM system.schemas),
      array_position((SELECT array_agg(schema_name ORDER BY schema_oid) FROM system.schemas), object::text)),
      try_cast(object::text AS bigint)),
    parse_schema_privileges(privileges));
CREATE FUNCTION has_schema_privilege(object, privileges) AS has_schema_privilege(current_user, object, privileges);
-- Every user may use public and the system schemas, whose OIDs are below 16384.
CREATE FUNCTION has_namespace_privilege(role_name, namespace_name, namespace_oid, privileges) AS
  CASE WHEN privileges IS NULL OR check_role_exists(is_role(role_name, '%'), role_name) IS NULL
      OR check_schema_exists(namespace_oid IS NOT NULL OR is_role(current_user, 'restricted'), namespace_name) IS NULL THEN NULL
    WHEN is_role(role_name, 'admin') THEN true
    WHEN array_contains(privileges, 'USAGE') AND (namespace_oid < 16384 OR is_role(role_name, 'read_only')) THEN true
    WHEN check_grants_visible(array_contains(list_effective_roles(current_user), role_name)
        OR NOT is_role(current_user, 'restricted'), role_name)
      THEN has_grant(role_name, privileges, namespace_oid::text) END;
CREATE FUNCTION has_database_privilege(grantee, object, privilege) AS
  privilege ~* 'usage|connect'
    OR privilege ~* 'create' AND array_contains(
      (SELECT array_agg(name) FROM system.roles WHERE can_create_schemas), resolve_role_name(grantee))
    OR privilege ~* 'temp' AND array_contains(
      (SELECT array_agg(name) FROM system.roles WHERE can_create_temporary_tables), resolve_role_name(grantee));
CREATE FUNCTION has_database_privilege(object, privilege) AS has_database_privilege(current_user, object, privilege);

-- A session sees no temporary schema but its own.
CREATE FUNCTION pg_my_temp_schema() AS
  coalesce((SELECT schema_oid FROM system.schemas WHERE schema_name LIKE 'pg\_temp\_%'), 0::oid);
CREATE FUNCTION pg_is_other_temp_schema(namespace_oid) AS false;

CREATE FUNCTION obj_description(described_oid) AS col_description(described_oid, 0);
CREATE FUNCTION obj_description(described_oid, catalog) AS
  CASE WHEN catalog IN ('pg_class', 'pg_namespace') THEN col_description(described_oid, 0) END;
CREATE FUNCTION shobj_description(described_oid, catalog) AS NULL::text;
CREATE FUNCTION col_description(class_oid, described_number) AS
  element_at((SELECT array_agg(description ORDER BY object_oid, column_number) FROM system.comments),
    array_position((SELECT array_agg(object_oid::text || '.' || column_number ORDER BY object_oid, column_number) FROM system.comments),
      class_oid::oid::text || '.' || described_number));

-- The only constraints and indexes are primary keys.
CREATE FUNCTION _loglake_format_key(key_oid) AS
  (SELECT string_agg(quote_ident(name), ', ' ORDER BY number)
   FROM system.primary_keys, unnest(column_names) WITH ORDINALITY AS columns (name, number) WHERE index_oid = key_oid);
CREATE FUNCTION pg_get_constraintdef(key_oid) AS 'PRIMARY KEY (' || _loglake_format_key(key_oid) || ')';
CREATE FUNCTION pg_get_constraintdef(key_oid, is_pretty) AS pg_get_constraintdef(key_oid);
CREATE FUNCTION pg_get_indexdef(key_oid) AS
  (SELECT max(format('CREATE UNIQUE INDEX %I ON %I.%I USING btree (', constraint_name, schema_name, table_name))
   FROM system.primary_keys WHERE index_oid = key_oid) || _loglake_format_key(key_oid) || ')';
CREATE FUNCTION pg_get_indexdef(key_oid, column_number, is_pretty) AS
  CASE WHEN column_number = 0 THEN pg_get_indexdef(key_oid)
    ELSE quote_ident(element_at((SELECT column_names FROM system.primary_keys WHERE index_oid = key_oid), column_number::int)) END;
CREATE FUNCTION _pg_expandarray(numbers) AS ARRAY[unnest(numbers), generate_subscripts(numbers, 1)];

-- There are no defaults, sequences or stored functions.
CREATE FUNCTION pg_get_expr(expression, class_oid) AS NULL::text;
CREATE FUNCTION pg_get_expr(expression, class_oid, is_pretty) AS NULL::text;
CREATE FUNCTION pg_get_viewdef(class) AS
  (SELECT definition || ';' FROM system.relations
   WHERE class::text IN (table_oid::text, CASE WHEN is_visible THEN quote_ident(table_name) END,
     quote_ident(schema_name) || '.' || quote_ident(table_name)));
CREATE FUNCTION pg_get_viewdef(class, is_pretty) AS pg_get_viewdef(class);
CREATE FUNCTION pg_get_triggerdef(trigger_oid, is_pretty) AS NULL::text;
CREATE FUNCTION pg_get_partkeydef(class_oid) AS NULL::text;
CREATE FUNCTION pg_get_serial_sequence(table_name, column_name) AS NULL::text;
CREATE FUNCTION pg_get_statisticsobjdef_columns(statistics_oid) AS NULL::text;
CREATE FUNCTION pg_get_function_result(function_oid) AS NULL::text;
CREATE FUNCTION pg_get_function_arguments(function_oid) AS NULL::text;
