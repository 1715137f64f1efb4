-- Functions that the binder expands. A definition ends at a semicolon at the end of a line.

CREATE FUNCTION current_timestamp() AS now();
CREATE FUNCTION current_timestamp(digits) AS round_seconds(now(), digits);
CREATE FUNCTION localtimestamp() AS now()::timestamp;
CREATE FUNCTION localtimestamp(digits) AS round_seconds(now()::timestamp, digits);
CREATE FUNCTION transaction_timestamp() AS now();
CREATE FUNCTION current_date() AS now()::date;

CREATE FUNCTION version() AS 'PostgreSQL ' || current_setting('server_version') || ' (LogLake)';
CREATE FUNCTION current_user() AS current_setting('session_authorization');
CREATE FUNCTION session_user() AS current_user;
CREATE FUNCTION current_role() AS current_user;
CREATE FUNCTION user() AS current_user;
CREATE FUNCTION current_database() AS 'loglake'::text;
CREATE FUNCTION current_catalog() AS current_database();
CREATE FUNCTION current_schema() AS element_at(list_search_path(), 1);
CREATE FUNCTION current_schemas(includes_implicit) AS
  CASE WHEN includes_implicit AND NOT array_contains(list_search_path(), 'pg_catalog')
    THEN ARRAY['pg_catalog'] || list_search_path() ELSE list_search_path() END;
CREATE FUNCTION pg_is_in_recovery() AS false;
-- No session can hold an advisory lock. Connection pools call this on release.
CREATE FUNCTION pg_advisory_unlock_all() AS ''::text;

CREATE FUNCTION pg_size_pretty(bytes) AS
  CASE WHEN abs(bytes) < 10240 THEN bytes || ' bytes'
    WHEN abs(bytes) < 10239.5 * 1024.0 THEN round(bytes / 1024.0) || ' kB'
    WHEN abs(bytes) < 10239.5 * 1048576.0 THEN round(bytes / 1048576.0) || ' MB'
    WHEN abs(bytes) < 10239.5 * 1073741824.0 THEN round(bytes / 1073741824.0) || ' GB'
    WHEN abs(bytes) < 10239.5 * 1099511627776 THEN round(bytes / 1099511627776.0) || ' TB'
    ELSE round(bytes / 1125899906842624.0) || ' PB' END;
