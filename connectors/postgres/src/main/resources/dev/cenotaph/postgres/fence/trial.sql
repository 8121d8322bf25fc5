-- During a trial, this notes a write that is about to be refused, and says that it may go on. The note commits with the
-- write, and has none of its values. Only the first million are kept.
CREATE OR REPLACE FUNCTION cenotaph_private.let_off(code text, why text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  context text;
BEGIN
  IF NOT (cenotaph_private.attaching() AND (SELECT on_trial FROM cenotaph.state)) THEN
    RETURN false;
  END IF;
  -- No table has a rule yet. The nearest caller that is one table's own has the number of that table's judge.
  GET DIAGNOSTICS context = PG_CONTEXT;
  INSERT INTO cenotaph.trial SELECT n, clock_timestamp(), (
      SELECT min(tgrelid::regclass::text) FROM pg_trigger WHERE tgparentid = 0
        AND tgfoid = to_regproc('cenotaph_rules.judge_' || substring(context FROM 'cenotaph_rules[.](?:judge|settle_row|settle|follow|late|let_go)_([0-9]+)'))),
    code, why, cenotaph_private.caller(), current_setting('application_name')
  FROM nextval('cenotaph.trial_n_seq') n WHERE n <= 1000000;
  RETURN true;
END $$;

-- A trigger's function names columns as text, so it fails once a migration has renamed or dropped one. During a trial,
-- this gives each such function a handler that lets the write through.
CREATE OR REPLACE FUNCTION cenotaph_private.outlast_migrations() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  definition text;
BEGIN
  FOR definition IN SELECT replace(pg_get_functiondef(oid), prosrc, format(
        E'\n#variable_conflict use_variable\nBEGIN %s; EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
          PERFORM cenotaph_private.let_off(SQLSTATE, ''table_changed''); RETURN %s; END',
        replace(prosrc, '#variable_conflict use_variable', ''),
        CASE prorettype WHEN 'trigger'::regtype THEN 'cenotaph_private.in_first_generation(TG_RELID, NEW)' ELSE 'false' END))
      FROM pg_proc WHERE (SELECT on_trial FROM cenotaph.state) AND pronamespace = 'cenotaph_rules'::regnamespace
        AND prorettype IN ('trigger'::regtype, 'boolean'::regtype) AND strpos(prosrc, '''table_changed''') = 0 LOOP
    EXECUTE definition;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.in_first_generation(part regclass, given anyelement) RETURNS anyelement
STABLE STRICT LANGUAGE plpgsql AS $$
BEGIN
  RETURN jsonb_populate_record(given, (
    SELECT jsonb_object_agg(attname, 1) FROM pg_attribute WHERE attrelid = part AND attname ~ '^cenotaph_generation'));
END $$;
