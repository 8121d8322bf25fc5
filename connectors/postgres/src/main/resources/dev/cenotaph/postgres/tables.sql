-- Fencing tables. Row-level security judges reads and writes for the roles that it binds, inside
-- their own query plans. A trigger judges the writes of every other role, superusers included.

-- The attached tables, and their partitions and children.
CREATE VIEW cenotaph.member AS
WITH RECURSIVE tree (root, relation, subject) AS (
  SELECT relation, relation, subject FROM cenotaph.attached
  UNION
  SELECT root, inhrelid::regclass, subject FROM tree JOIN pg_inherits ON inhparent = relation)
SELECT * FROM tree;

CREATE FUNCTION cenotaph.guard(relation regclass, subject name) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  was pg_class := (SELECT c FROM pg_class c WHERE oid = relation);
  judge text := 'cenotaph.judge_' || md5(subject);
  -- %1$s is the row, and %2$I its subject column.
  arguments text := '%1$s.%2$I::text, %1$s.cenotaph_generation';
  live text := 'coalesce((SELECT NOT " f".erased AND " f".generation = %1$s.cenotaph_generation
    FROM cenotaph.fence " f" WHERE " f".subject = %1$s.%2$I::text COLLATE "C"),
    %1$s.cenotaph_generation = 1)';
  seen text := '((SELECT cenotaph.unseen()) ? %1$s.%2$I::text) IS FALSE';
BEGIN
  EXECUTE format('CREATE POLICY cenotaph_fence ON %1$s AS RESTRICTIVE
    USING (CASE WHEN ' || seen || ' THEN ' || live || ' ELSE cenotaph.shows(' || arguments || ') END)
    WITH CHECK (CASE WHEN ' || seen || ' AND ' || live || ' THEN true
      ELSE cenotaph.admit(' || arguments || ') END)', relation, subject);
  -- Whoever was exempt from the table's own policies stays exempt from them.
  IF NOT was.relrowsecurity THEN
    EXECUTE format('CREATE POLICY cenotaph_anyone ON %s USING (true)', relation);
  ELSIF NOT was.relforcerowsecurity THEN
    EXECUTE format('CREATE POLICY cenotaph_owner ON %s TO %s USING (true)',
      relation, was.relowner::regrole);
  END IF;
  EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY', relation);
  -- A partition inherits its parent's trigger.
  IF NOT was.relispartition THEN
    IF to_regproc(judge) IS NULL THEN
      EXECUTE format('CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %L', judge, format(
        'BEGIN
          IF cenotaph.leased() AND cenotaph.sees_all() THEN
            IF ' || live || ' THEN RETURN NEW; END IF;
          END IF;
          -- What a sweep sets off may change a row that is about to go, but not add one.
          RETURN CASE WHEN cenotaph.admit(' || arguments || ')
            OR (' || arguments || ') = (OLD.%2$I::text, OLD.cenotaph_generation) THEN NEW END;
        END', 'NEW', subject));
    END IF;
    -- Triggers fire in the order of their names, and this one must see the final row.
    EXECUTE format('CREATE TRIGGER zzz_cenotaph BEFORE INSERT OR UPDATE ON %1$s FOR EACH ROW
      WHEN (NOT row_security_active(%1$L::regclass)) EXECUTE FUNCTION %2$s()', relation, judge);
    EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER zzz_cenotaph', relation);
  END IF;
END $$;

CREATE FUNCTION cenotaph.unguard(relation regclass) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET client_min_messages = warning
SET cenotaph.changing = on AS $$
DECLARE
  ours name[] := ARRAY(SELECT polname FROM pg_policy WHERE polrelid = relation
    AND polname IN ('cenotaph_fence', 'cenotaph_anyone', 'cenotaph_owner'));
  policy name;
BEGIN
  FOREACH policy IN ARRAY ours LOOP
    EXECUTE format('DROP POLICY %I ON %s', policy, relation);
  END LOOP;
  IF 'cenotaph_anyone' = ANY (ours) THEN
    EXECUTE format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY', relation);
  ELSIF 'cenotaph_owner' = ANY (ours) THEN
    EXECUTE format('ALTER TABLE %s NO FORCE ROW LEVEL SECURITY', relation);
  END IF;
  IF NOT (SELECT relispartition FROM pg_class WHERE oid = relation) THEN
    EXECUTE format('DROP TRIGGER IF EXISTS zzz_cenotaph ON %s', relation);
  END IF;
END $$;

-- Repeating this repairs the table's fence. A constant default rewrites no row.
CREATE FUNCTION cenotaph.attach(root regclass, subject name) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET client_min_messages = warning
SET cenotaph.changing = on AS $$
DECLARE
  member regclass;
BEGIN
  EXECUTE format(
    'ALTER TABLE %s ADD COLUMN IF NOT EXISTS cenotaph_generation bigint NOT NULL DEFAULT 1', root);
  INSERT INTO cenotaph.attached VALUES (root, subject)
    ON CONFLICT (relation) DO UPDATE SET subject = excluded.subject;
  FOR member IN SELECT relation FROM cenotaph.member m WHERE m.root = attach.root LOOP
    PERFORM cenotaph.unguard(member);
    PERFORM cenotaph.guard(member, subject);
  END LOOP;
END $$;

-- Row-level security is not inherited, so each new partition is fenced as it is created.
CREATE FUNCTION cenotaph.guard_new_members() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  member record;
BEGIN
  IF current_setting('cenotaph.changing', true) IS DISTINCT FROM 'on' THEN
    PERFORM set_config('cenotaph.changing', 'on', true);
    FOR member IN SELECT * FROM cenotaph.member WHERE relation <> root AND NOT EXISTS (
        SELECT FROM pg_policy WHERE polrelid = relation AND polname = 'cenotaph_fence') LOOP
      -- The agent cannot see the new table yet, so this is how a sweep knows to wait for its rows.
      EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', member.root);
      PERFORM cenotaph.guard(member.relation, member.subject);
    END LOOP;
    PERFORM set_config('cenotaph.changing', '', true);
  END IF;
END $$;

CREATE EVENT TRIGGER cenotaph ON ddl_command_end
WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'CREATE SCHEMA')
EXECUTE FUNCTION cenotaph.guard_new_members();
ALTER EVENT TRIGGER cenotaph ENABLE ALWAYS;
