-- Functions that the binder expands. A definition ends at a semicolon at the end of a line.

CREATE FUNCTION current_timestamp() AS now();
CREATE FUNCTION current_timestamp(digits) AS now();
CREATE FUNCTION localtimestamp() AS now();
CREATE FUNCTION transaction_timestamp() AS now();
CREATE FUNCTION statement_timestamp() AS now();
CREATE FUNCTION current_date() AS now()::date;

CREATE FUNCTION version() AS 'PostgreSQL ' || current_setting('server_version') || ' (LogLake)';
CREATE FUNCTION current_user() AS current_setting('session_authorization');
CREATE FUNCTION session_user() AS current_user;
CREATE FUNCTION current_role() AS current_user;
CREATE FUNCTION user() AS current_user;
CREATE FUNCTION current_database() AS 'loglake'::text;
CREATE FUNCTION current_catalog() AS current_database();
CREATE FUNCTION current_schema() AS 'public'::text;
CREATE FUNCTION current_schemas(includes_implicit) AS
  CASE WHEN includes_implicit THEN ARRAY['pg_catalog', 'public'] ELSE ARRAY['public'] END;
CREATE FUNCTION pg_is_in_recovery() AS false;
