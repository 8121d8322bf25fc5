-- For a migration that fills in a new column. Its UPDATE misses the hidden rows, and would be refused as stale at the
-- first row of a reopened subject.

-- Until the transaction ends, an update carries the generation that its row has. That is right only for values that are
-- constant or come from rows which show.
CREATE OR REPLACE FUNCTION cenotaph.carry_each_row() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config('cenotaph.each_row', 'on', true);
END $$;

-- A transaction that has stated a generation has data from outside, so it is judged as any other.
CREATE OR REPLACE FUNCTION cenotaph_private.carries_each_row() RETURNS boolean STABLE
RETURN current_setting('cenotaph.each_row', true) IS NOT DISTINCT FROM 'on'
  AND coalesce(current_setting('cenotaph.declared', true), '') = '';

-- For a table's owner. Gives a value to a column wherever a hidden row has none, and runs no trigger of the team's.
-- It takes no expression, since that would run with the agent's rights and see those rows.
CREATE OR REPLACE FUNCTION cenotaph.fill_hidden(relation regclass, column_name name, value text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  fenced cenotaph.attached := (SELECT a FROM cenotaph.attached a WHERE a.relation = fill_hidden.relation);
BEGIN
  IF NOT (SELECT pg_has_role(cenotaph_private.caller(), relowner, 'USAGE') FROM pg_class WHERE oid = relation) THEN
    RAISE 'cenotaph: fill_hidden is for the owner of %', relation USING ERRCODE = 'insufficient_privilege';
  ELSIF NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = relation AND polname IN ('cenotaph_fence', 'cenotaph_twin', 'cenotaph_seal')) THEN
    -- No row is hidden yet, as in a trial or a new table.
    RETURN;
  ELSIF fenced.id IS NULL THEN
    RAISE 'cenotaph: % is not attached', relation USING ERRCODE = 'wrong_object_type';
  ELSIF column_name = ANY (fenced.columns) OR EXISTS (SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid
      AND attnum = ANY (conkey) WHERE conrelid = relation AND attname = column_name
        -- The server checks these by triggers, which are off.
        AND (contype = 'f' AND convalidated OR contype IN ('u', 'x') AND condeferrable)) THEN
    RAISE 'cenotaph: % is in the table''s rule, or under a foreign key or a deferrable constraint', column_name USING ERRCODE = 'invalid_parameter_value',
      HINT = 'Fill it in with "cenotaph postgres attach --after", or add that constraint afterwards.';
  END IF;
  EXECUTE format('SELECT cenotaph_rules.fill_hidden_%s($1, $2, $3)', fenced.id) USING relation, column_name, value;
END $$;
