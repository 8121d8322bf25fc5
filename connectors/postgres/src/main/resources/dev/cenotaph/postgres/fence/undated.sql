-- Undated rows: those of a reopened subject that came in past the fence, with nothing to say whether
-- they were written before its erasure or after. Showing them could bring erased data back, and
-- sweeping them could destroy a live customer's. So they are hidden and left, and the erasure is
-- partial, until the team says which they are. The same goes for joined rows under a key that has
-- passed from an erased subject to another.

CREATE OR REPLACE VIEW cenotaph.undated WITH (security_invoker) AS
SELECT a.relation, u.subject, u.generation, u.attached,
  array_remove(array_agg(DISTINCT predecessor), 'invalid:') AS predecessors, bool_or(hidden) AS hidden
FROM cenotaph.undated_link u JOIN cenotaph.attached a ON a.id = u.attached
WHERE u.generation = coalesce((SELECT f.generation FROM cenotaph.fence f WHERE f.subject = u.subject), 1)
GROUP BY 1, 2, 3, 4;

-- A subject in the shape of the agent's own list of targets.
CREATE OR REPLACE FUNCTION cenotaph_private.as_target(id text, live bigint)
RETURNS TABLE (subject text, generation bigint, through bigint, as_numeric numeric, as_bigint bigint, as_uuid uuid)
STABLE LANGUAGE sql AS $$
  SELECT id COLLATE "default", live, live, number,
    CASE WHEN number BETWEEN -9223372036854775808 AND 9223372036854775807 THEN number::bigint END,
    CASE WHEN id ~ '^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$' THEN id::uuid END
  FROM (SELECT CASE WHEN id ~ '^-?[0-9]+([.][0-9]+)?$' THEN id::numeric END OFFSET 0) n (number)
$$;

CREATE OR REPLACE VIEW cenotaph_private.reopened WITH (security_invoker) AS
SELECT w.* FROM cenotaph_private.fence f, cenotaph_private.as_target(f.subject COLLATE "default", f.generation) w
WHERE f.generation > 1 AND NOT erased;

-- What to search in the tables that have been taken in. An empty link stands for all of a table's joins.
CREATE OR REPLACE VIEW cenotaph_private.arrived AS
SELECT DISTINCT attached, link, t.relation AS part FROM cenotaph.taken_in t JOIN cenotaph.attached a ON a.id = attached,
  unnest(unstated || ARRAY(SELECT jsonb_object_keys(rule -> 'generations')::name WHERE loaded)) link;

-- A generation column hides an undated row by its default of 1. Any other link needs a policy, which
-- slows every query, so a table has it only while it has such rows.
CREATE OR REPLACE FUNCTION cenotaph_private.hide_undated() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT m.relation, a.undated_script, p.oid IS NOT NULL AS hidden
      FROM cenotaph.member m JOIN cenotaph.attached a USING (id)
      JOIN pg_class c ON c.oid = m.relation AND relkind <> 'f'
      LEFT JOIN pg_policy p ON polrelid = m.relation AND polname = 'cenotaph_undated'
      WHERE (p.oid IS NOT NULL) <> (a.unstated <> '{}' AND a.id IN (SELECT attached FROM cenotaph.undated WHERE undated.hidden)) LOOP
    PERFORM cenotaph_private.change(format(
      CASE WHEN item.hidden THEN 'DROP POLICY cenotaph_undated ON %s' ELSE item.undated_script END, item.relation));
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.find_undated() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  item record;
BEGIN
  IF EXISTS (SELECT FROM cenotaph.dating) AND EXISTS (SELECT FROM cenotaph_private.reopened) THEN
    FOR item IN SELECT DISTINCT attached, link, part FROM cenotaph.dating LOOP
      EXECUTE format('SELECT cenotaph_rules.find_undated_%s($1, $2)', item.attached) USING item.link, item.part;
    END LOOP;
  END IF;
  FOR item IN WITH begun AS (UPDATE cenotaph.dating SET searched = true WHERE NOT searched RETURNING *)
      SELECT attached, part, array_agg(link) AS links FROM begun GROUP BY 1, 2 LOOP
    EXECUTE format('SELECT cenotaph_rules.find_heirs_%s($1, true, $2)', item.attached) USING item.part, item.links;
  END LOOP;
  IF EXISTS (SELECT FROM cenotaph.dating) THEN
    PERFORM cenotaph_private.hide_undated();
  END IF;
END $$;

-- Runs a statement of our own without the table's triggers.
CREATE OR REPLACE FUNCTION cenotaph_private.quietly(attached integer, statement text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  item record;
  again text := '';
BEGIN
  FOR item IN SELECT relation, tgname, tgenabled FROM cenotaph.member JOIN pg_trigger ON tgrelid = relation
      WHERE id = quietly.attached AND NOT tgisinternal AND tgenabled IN ('O', 'A') LOOP
    PERFORM cenotaph_private.change(format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', item.relation, item.tgname));
    again := again || format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I;', item.relation,
      CASE item.tgenabled WHEN 'A' THEN 'ALWAYS' END, item.tgname);
  END LOOP;
  EXECUTE statement;
  PERFORM cenotaph_private.change(again);
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.date_rows(relation regclass, subject text, are_new boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
  item record;
BEGIN
  FOR item IN WITH dated AS (DELETE FROM cenotaph.undated_link l USING cenotaph.undated u
        WHERE (u.relation, u.subject) = (date_rows.relation, date_rows.subject)
          AND (l.subject, l.generation, l.attached) = (u.subject, u.generation, u.attached) RETURNING l.*)
      SELECT *, bool_or(part IN (SELECT m.relation FROM cenotaph.member m)) OVER () AS placed FROM dated LOOP
    -- If their partitions have been replaced, as by a restore, the rows may be anywhere in the table.
    EXECUTE format('SELECT cenotaph_rules.date_rows_%s($1, $2, $3, $4, $5)', item.attached)
      USING item.link, item.subject COLLATE "default", item.generation, are_new,
        CASE WHEN item.placed AND item.part <> 0 THEN item.part END;
  END LOOP;
  IF NOT FOUND THEN
    RAISE 'cenotaph: % has no undated rows of that subject', relation
      USING HINT = 'The view cenotaph.undated lists those that there are.';
  END IF;
  PERFORM cenotaph_private.hide_undated();
END $$;

-- States that the subject's undated rows in the table were all written after its reopening.
CREATE OR REPLACE FUNCTION cenotaph.rows_are_new(relation regclass, subject text) RETURNS void
LANGUAGE sql AS 'SELECT cenotaph_private.date_rows(relation, subject, true)';

-- States that they are all from before its erasure, which then deals with them by the table's rule.
CREATE OR REPLACE FUNCTION cenotaph.rows_are_old(relation regclass, subject text) RETURNS void
LANGUAGE sql AS 'SELECT cenotaph_private.date_rows(relation, subject, false)';
