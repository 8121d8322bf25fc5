-- Undated rows: those that a reopened subject had when their table was attached. Attach gives every row the first
-- generation, and nothing says whether it was written before the erasure or after. Showing it could bring erased
-- data back, and sweeping it could destroy a live customer's. So it is hidden and left, and the erasure is partial,
-- until the team says which it is.

CREATE OR REPLACE VIEW cenotaph.undated WITH (security_invoker) AS
SELECT a.relation, u.subject, u.generation, u.attached
FROM cenotaph.undated_subject u JOIN cenotaph.attached a ON a.id = u.attached
WHERE u.generation = coalesce((SELECT f.generation FROM cenotaph.fence f WHERE f.subject = u.subject), 1);

-- A subject with its id as every type of subject column would read it.
CREATE OR REPLACE FUNCTION cenotaph_private.as_target(id text, live bigint)
RETURNS TABLE (subject text, generation bigint, as_numeric numeric, as_bigint bigint, as_uuid uuid)
STABLE LANGUAGE sql AS $$
  SELECT id COLLATE "default", live, number,
    CASE WHEN number BETWEEN -9223372036854775808 AND 9223372036854775807 THEN number::bigint END,
    CASE WHEN id ~ '^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$' THEN id::uuid END
  FROM (SELECT CASE WHEN id ~ '^-?[0-9]+([.][0-9]+)?$' THEN id::numeric END OFFSET 0) n (number)
$$;

CREATE OR REPLACE VIEW cenotaph_private.reopened WITH (security_invoker) AS
SELECT w.* FROM cenotaph_private.fence f, cenotaph_private.as_target(f.subject COLLATE "default", f.generation) w
WHERE f.generation > 1 AND NOT erased;

CREATE OR REPLACE FUNCTION cenotaph_private.find_undated() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id integer;
BEGIN
  IF EXISTS (SELECT FROM cenotaph.dating) AND EXISTS (SELECT FROM cenotaph_private.reopened) THEN
    FOR id IN SELECT a.id FROM cenotaph.attached a WHERE a.id IN (SELECT attached FROM cenotaph.dating) LOOP
      EXECUTE format('SELECT cenotaph_rules.find_undated_%s()', id);
    END LOOP;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.date_rows(relation regclass, subject text, are_new boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
  dated cenotaph.undated_subject;
BEGIN
  DELETE FROM cenotaph.undated_subject s USING cenotaph.undated u
  WHERE (u.relation, u.subject) = (date_rows.relation, date_rows.subject)
    AND (s.subject, s.generation, s.attached) = (u.subject, u.generation, u.attached) RETURNING s.* INTO dated;
  IF NOT FOUND THEN
    RAISE 'cenotaph: % has no undated rows of that subject', relation
      USING HINT = 'The view cenotaph.undated lists those that there are.';
  ELSIF are_new THEN
    EXECUTE format('SELECT cenotaph_rules.renew_%s($1, $2)', dated.attached) USING dated.subject COLLATE "default", dated.generation;
  END IF;
END $$;

-- States that the subject's undated rows in the table were all written after its reopening.
CREATE OR REPLACE FUNCTION cenotaph.rows_are_new(relation regclass, subject text) RETURNS void
LANGUAGE sql AS 'SELECT cenotaph_private.date_rows(relation, subject, true)';

-- States that they are all from before its erasure, which then deals with them by the table's rule.
CREATE OR REPLACE FUNCTION cenotaph.rows_are_old(relation regclass, subject text) RETURNS void
LANGUAGE sql AS 'SELECT cenotaph_private.date_rows(relation, subject, false)';
