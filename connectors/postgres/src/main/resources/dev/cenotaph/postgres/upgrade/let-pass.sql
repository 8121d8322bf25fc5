-- The old fence's triggers fire for every role, and would refuse to change a hidden row. This gives each
-- of their functions a first line, which lets the upgrade's own statements pass.
DO $$
DECLARE
  first constant text := 'BEGIN IF pg_catalog.current_setting(''cenotaph.upgrading'', true) OPERATOR(pg_catalog.=) ''on'' THEN '
    || 'IF cenotaph.is_agent() THEN RETURN NEW; END IF; END IF;';
  old pg_proc;
BEGIN
  FOR old IN SELECT * FROM pg_proc WHERE prorettype = 'trigger'::regtype AND proname !~ '^upgrade_' AND strpos(prosrc, first) = 0
      AND pronamespace IN ('cenotaph_private'::regnamespace, 'cenotaph_rules'::regnamespace) LOOP
    EXECUTE replace(pg_get_functiondef(old.oid), old.prosrc, first || rtrim(old.prosrc, E'; \n') || E';\nEND');
  END LOOP;
END $$;

-- The tables whose rows have all been stamped once. A crash of the server empties the upgrade's queues, and this with them.
CREATE UNLOGGED TABLE IF NOT EXISTS cenotaph.upgrade_passes (attached integer, digest text);

-- The owners whose records the old agent has changed.
CREATE UNLOGGED TABLE IF NOT EXISTS cenotaph.upgrade_owners (owner text COLLATE "C");
ALTER TABLE cenotaph.upgrade_owners ENABLE ROW LEVEL SECURITY;

CREATE OR REPLACE FUNCTION cenotaph_rules.upgrade_record() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO cenotaph.upgrade_owners SELECT coalesce(NEW.generation || ':' || NEW.subject, OLD.generation || ':' || OLD.subject)
  WHERE coalesce(NEW.kind, OLD.kind) LIKE '%key %';
  RETURN NULL;
END $$;
