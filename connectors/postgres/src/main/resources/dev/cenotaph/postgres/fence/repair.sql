-- Keeping the fence whole. The event trigger puts back what a statement takes away before that
-- statement ends, and the agent does so within a second. A table that cannot be fenced again without
-- an attach is closed to every role that row-level security binds.

CREATE OR REPLACE VIEW cenotaph_private.damaged AS
SELECT * FROM (
  SELECT m.id, m.relation, relispartition, relowner, a.triggers, a.trigger_script,
    NOT (relrowsecurity AND relforcerowsecurity) AS unsecured,
    -- A policy that was altered no longer depends on the functions that judge reads and writes.
    (SELECT count(DISTINCT (polname, refobjid)) FROM pg_policy p JOIN pg_depend ON classid = 'pg_policy'::regclass AND objid = p.oid
      WHERE polrelid = c.oid AND NOT polpermissive AND polroles = '{0}' AND refclassid = 'pg_proc'::regclass
        AND polname IN ('cenotaph_fence', 'cenotaph_twin') AND polcmd = '*'
        AND refobjid IN ('cenotaph_private.validating'::regproc, to_regproc('cenotaph_private.require_judge'))) < 4 AS lacks_policy,
    (SELECT count(*) FROM pg_trigger WHERE tgrelid = c.oid AND tgname = ANY (a.triggers) AND tgenabled = 'A')
      < cardinality(a.triggers) AS lacks_trigger
  FROM cenotaph.member m JOIN cenotaph.attached a USING (id) JOIN pg_class c ON c.oid = m.relation
  WHERE relkind <> 'f') member
WHERE unsecured OR lacks_policy OR lacks_trigger;

-- Tables that lead to personal rows, and have no rule: one that has taken an attached table's name,
-- with its partitions, and the new parents of an attached table or of a detached partition.
CREATE OR REPLACE VIEW cenotaph_private.stray AS
WITH RECURSIVE replacement (relation) AS (
  SELECT to_regclass(rule #>> '{listed,name}')::oid FROM cenotaph.attached
  WHERE to_regclass(rule #>> '{listed,name}') <> relation
  UNION SELECT inhrelid FROM replacement JOIN pg_inherits ON inhparent = relation),
parent (relation) AS (
  SELECT inhparent FROM pg_inherits
  WHERE inhrelid IN (TABLE cenotaph_private.hiding) AND inhparent NOT IN (TABLE cenotaph_private.hiding)
  UNION SELECT inhparent FROM parent JOIN pg_inherits ON inhrelid = relation)
SELECT oid::regclass AS relation, relowner FROM pg_class
WHERE oid IN (TABLE replacement UNION TABLE parent) AND relkind IN ('r', 'p')
  AND oid NOT IN (SELECT relation FROM cenotaph.member);

CREATE OR REPLACE FUNCTION cenotaph_private.refuse_unfenced(relation regclass) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: % is not fenced, so it is closed', relation
    USING ERRCODE = 'CE002', HINT = 'Retrying is safe. It opens after "cenotaph postgres attach".';
END $$;

-- A second guard, for when the event triggers are off: a policy refuses writes while the trigger that
-- judges them is off. The first function is worked out once for each plan, which a change to the
-- table's triggers ends. The second looks again, since that plan's snapshot may have been old.
CREATE OR REPLACE FUNCTION cenotaph_private.has_judge(relation regclass) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname = 'zzz_cenotaph' AND tgenabled = 'A'
    AND (xmax = 0 OR NOT cenotaph_private.committed(xmax)));
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.require_judge(relation regclass, owners text[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF cenotaph.changing()
      OR (SELECT cenotaph_private.has_judge(oid) FROM pg_class WHERE oid = relation) THEN
    RETURN true;
  END IF;
  -- A snapshot from before a change to the table or its triggers says nothing of the fence.
  IF current_setting('transaction_isolation') <> 'read committed'
      AND (NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND xmax = 0)
        OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND cenotaph_private.committed(xmax))) THEN
    RAISE 'cenotaph: % was fenced or restored after this transaction began', relation
      USING ERRCODE = 'serialization_failure';
  END IF;
  PERFORM cenotaph_private.audit_unverified(owners[1]);
  RETURN cenotaph_private.refuse_unfenced(relation);
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.refuse_sealed() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM cenotaph_private.audit_unverified(NULL);
  PERFORM cenotaph_private.refuse_unfenced(TG_RELID);
END $$;

-- With no permissive policy, a query would find no rows instead of failing.
CREATE OR REPLACE FUNCTION cenotaph_private.seal(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = relation AND polname = 'cenotaph_seal') THEN
    PERFORM cenotaph_private.change(format('
      CREATE POLICY cenotaph_seal ON %1$s AS RESTRICTIVE USING (cenotaph_private.refuse_unfenced(%1$L));
      COMMENT ON POLICY cenotaph_seal ON %1$s IS %2$L;
      CREATE POLICY cenotaph_sealed ON %1$s USING (true);
      CREATE OR REPLACE TRIGGER aaa_cen_seal BEFORE INSERT OR UPDATE OR DELETE ON %1$s
      WHEN (row_security_active(%1$L::regclass)) EXECUTE FUNCTION cenotaph_private.refuse_sealed()',
      relation, jsonb_build_object('enabled', relrowsecurity, 'forced', relforcerowsecurity)))
    FROM pg_class WHERE oid = relation;
  END IF;
  PERFORM cenotaph_private.change(format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY', relation))
  FROM pg_class WHERE oid = relation AND NOT (relrowsecurity AND relforcerowsecurity);
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.unseal(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  was jsonb := (SELECT obj_description(oid, 'pg_policy') FROM pg_policy
    WHERE polrelid = relation AND polname = 'cenotaph_seal');
BEGIN
  IF was IS NULL THEN
    RETURN;
  END IF;
  PERFORM cenotaph_private.change(format('DROP POLICY cenotaph_seal ON %1$s;
    DROP POLICY IF EXISTS cenotaph_sealed ON %1$s; DROP TRIGGER IF EXISTS aaa_cen_seal ON %1$s', relation));
  -- A team that has given the table policies may have turned them on, which left no trace.
  IF was -> 'enabled' = 'false' AND NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = relation) THEN
    PERFORM cenotaph_private.change(format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY', relation));
  END IF;
  IF was -> 'forced' = 'false' THEN
    PERFORM cenotaph_private.change(format('ALTER TABLE %s NO FORCE ROW LEVEL SECURITY', relation));
  END IF;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.seal_strays() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM cenotaph_private.seal(relation) FROM cenotaph_private.stray WHERE pg_has_role(relowner, 'USAGE');
  PERFORM cenotaph_private.seal(relation) FROM cenotaph.member WHERE id IN (SELECT id FROM cenotaph_private.misread_stamp);
  PERFORM cenotaph_private.unseal(polrelid) FROM pg_policy WHERE polname = 'cenotaph_seal'
    AND to_regnamespace('cenotaph_closed') IS NULL AND polrelid NOT IN (SELECT relation FROM cenotaph_private.stray)
    AND polrelid NOT IN (SELECT relation FROM cenotaph.member);
END $$;

-- Returns whether the fence stands again. If what it was built on is gone, the table is sealed.
CREATE OR REPLACE FUNCTION cenotaph_private.repair(damage cenotaph_private.damaged) RETURNS boolean
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  name name;
BEGIN
  IF EXISTS (SELECT FROM cenotaph_private.rule_column c WHERE c.id = damage.id AND replaced) THEN
    RAISE undefined_column;
  END IF;
  PERFORM cenotaph_private.unseal(damage.relation);
  PERFORM cenotaph_private.secure(damage.relation, damage.id);
  IF damage.lacks_trigger THEN
    -- A partition has its parent's triggers, which can only be turned off there.
    FOREACH name IN ARRAY damage.triggers LOOP
      PERFORM cenotaph_private.change(format(CASE WHEN damage.relispartition
        THEN 'ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$I' ELSE 'DROP TRIGGER IF EXISTS %I ON %s' END,
        name, damage.relation));
    END LOOP;
    IF NOT damage.relispartition THEN
      PERFORM cenotaph_private.change(format(damage.trigger_script, damage.relation));
    END IF;
  END IF;
  RETURN true;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
  PERFORM cenotaph_private.seal(damage.relation);
  RETURN false;
END $$;

-- For a caller that cannot know what was written since the damage. Returns the repaired tables.
CREATE OR REPLACE FUNCTION cenotaph_private.repair_all() RETURNS SETOF regclass LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  damage cenotaph_private.damaged;
BEGIN
  PERFORM cenotaph_private.seal_strays();
  FOR damage IN SELECT * FROM cenotaph_private.damaged WHERE pg_has_role(relowner, 'USAGE')
      ORDER BY relispartition LOOP
    IF cenotaph_private.repair(damage) THEN
      PERFORM cenotaph_private.take_in(damage.relation, damage.id);
      RETURN NEXT damage.relation;
    END IF;
  END LOOP;
END $$;

-- For the event trigger. It repairs only what the statement itself has damaged, so no write came between.
CREATE OR REPLACE FUNCTION cenotaph_private.undo_damage(whole_before oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  damage cenotaph_private.damaged;
BEGIN
  FOR damage IN SELECT * FROM cenotaph_private.damaged
      WHERE relation::oid = ANY (whole_before) AND pg_has_role(relowner, 'USAGE') ORDER BY relispartition LOOP
    -- If this were undone, the team's ENABLE that follows would pass for their own, and shut apps out.
    IF damage.unsecured AND EXISTS (
        SELECT FROM pg_policy WHERE polrelid = damage.relation AND polname = 'cenotaph_anyone') THEN
      RAISE 'cenotaph: the fence of % needs row-level security enabled and forced', damage.relation
        USING ERRCODE = 'dependent_objects_still_exist', HINT = 'To load rows with COPY, use a role with BYPASSRLS.';
    ELSIF cenotaph_private.repair(damage) THEN
      RAISE WARNING 'cenotaph: the fence''s own policies and triggers on % stay in force', damage.relation;
    ELSE
      RAISE WARNING 'cenotaph: % has lost its fence, and is closed until it is attached again', damage.relation;
    END IF;
  END LOOP;
END $$;

-- Installs part of the log in a fence table that has lost rows, and still has later ones. Progress
-- is saved by the places of those that are left, so they stay. After a recovery has reordered the log,
-- one of them may have a lost fence's place. That fence takes a free one, and none beyond the log's end.
CREATE OR REPLACE FUNCTION cenotaph_private.refill(after bigint, subjects text[], generations bigint[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  through bigint := after + cardinality(subjects);
  top bigint := (SELECT greatest(through, max(position)) FROM cenotaph.fence);
  lost record;
  place bigint;
BEGIN
  FOR lost IN SELECT subject COLLATE "C", max(generation) AS generation, after + max(n) AS place
      FROM unnest(subjects, generations) WITH ORDINALITY given (subject, generation, n)
      WHERE generation > coalesce(
        (SELECT had.generation FROM cenotaph.fence had WHERE had.subject = given.subject COLLATE "C"), 0)
      GROUP BY 1 ORDER BY 3 LOOP
    place := lost.place;
    IF EXISTS (SELECT FROM cenotaph.fence WHERE position = place) THEN
      place := coalesce(
        (SELECT position + 1 FROM cenotaph.fence f WHERE position >= place AND position < top
          AND (SELECT false FROM cenotaph.fence WHERE position = f.position + 1) IS NULL ORDER BY position LIMIT 1),
        (SELECT position - 1 FROM cenotaph.fence f WHERE position <= place AND position > 1
          AND (SELECT false FROM cenotaph.fence WHERE position = f.position - 1) IS NULL ORDER BY position DESC LIMIT 1),
        top + 1);
      top := greatest(top, place);
    END IF;
    UPDATE cenotaph_private.fence SET generation = lost.generation, position = greatest(position, place),
      erased_at = CASE WHEN lost.generation > generation + erased::integer THEN now() ELSE erased_at END
    WHERE subject = lost.subject;
    IF NOT FOUND THEN
      INSERT INTO cenotaph_private.fence VALUES (lost.subject, lost.generation, place);
    END IF;
  END LOOP;
  -- A table that ends before the installed position counts as having lost fences.
  UPDATE cenotaph_private.fence SET position = through
  WHERE position = (SELECT max(position) FROM cenotaph.fence) AND position < through;
END $$;
