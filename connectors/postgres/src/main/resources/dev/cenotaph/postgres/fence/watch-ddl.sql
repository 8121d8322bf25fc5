-- Only a superuser, or a hosted database's administrator, may create event triggers.
CREATE OR REPLACE FUNCTION cenotaph.watch_ddl() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  DROP EVENT TRIGGER IF EXISTS cenotaph;
  DROP EVENT TRIGGER IF EXISTS cenotaph_start;
  DROP EVENT TRIGGER IF EXISTS cenotaph_drop;
  DROP EVENT TRIGGER IF EXISTS cenotaph_views;
  DROP EVENT TRIGGER IF EXISTS cenotaph_views_start;
  CREATE EVENT TRIGGER cenotaph_views_start ON ddl_command_start
  WHEN TAG IN ('CREATE VIEW', 'ALTER VIEW', 'ALTER TABLE', 'CREATE RULE', 'CREATE SCHEMA', 'GRANT')
  EXECUTE FUNCTION cenotaph_private.follow_views();
  CREATE EVENT TRIGGER cenotaph_views ON ddl_command_end
  WHEN TAG IN ('CREATE VIEW', 'ALTER VIEW', 'ALTER TABLE', 'CREATE RULE', 'CREATE SCHEMA', 'GRANT')
  EXECUTE FUNCTION cenotaph_private.follow_views();
  CREATE EVENT TRIGGER cenotaph_drop ON sql_drop
  WHEN TAG IN ('ALTER TABLE', 'DROP TABLE', 'DROP SCHEMA', 'DROP OWNED', 'DROP VIEW', 'DROP FUNCTION', 'DROP ROUTINE',
    'DROP TYPE', 'DROP DOMAIN', 'DROP COLLATION', 'DROP EXTENSION')
  EXECUTE FUNCTION cenotaph_private.follow_ddl();
  CREATE EVENT TRIGGER cenotaph_start ON ddl_command_start
  WHEN TAG IN ('ALTER TABLE', 'ALTER POLICY', 'DROP POLICY', 'CREATE TRIGGER', 'ALTER TRIGGER', 'DROP TRIGGER',
    'CREATE INDEX', 'DROP TABLE', 'DROP SCHEMA', 'DROP OWNED', 'DROP VIEW', 'DROP FUNCTION', 'DROP ROUTINE',
    'DROP TYPE', 'DROP DOMAIN', 'DROP COLLATION', 'DROP EXTENSION')
  EXECUTE FUNCTION cenotaph_private.follow_ddl();
  CREATE EVENT TRIGGER cenotaph ON ddl_command_end
  WHEN TAG IN ('ALTER TABLE', 'ALTER POLICY', 'DROP POLICY', 'CREATE TRIGGER', 'ALTER TRIGGER', 'DROP TRIGGER',
    'CREATE TABLE', 'CREATE SCHEMA', 'CREATE RULE', 'ALTER TYPE')
  EXECUTE FUNCTION cenotaph_private.follow_ddl();
  ALTER EVENT TRIGGER cenotaph_views_start ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph_views ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph_drop ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph_start ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph ENABLE ALWAYS;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.watches_ddl() RETURNS boolean STABLE
RETURN (SELECT count(*) = 5 AND bool_or('ALTER TYPE' = ANY (evttags)) FROM pg_event_trigger
  WHERE evtname ~ '^cenotaph(_start|_drop|_views|_views_start)?$' AND evtenabled IN ('A', 'O'));

DO $$
BEGIN
  PERFORM cenotaph.watch_ddl();
EXCEPTION WHEN insufficient_privilege THEN
  -- Attach asks for an administrator, unless one has created them.
END $$;
