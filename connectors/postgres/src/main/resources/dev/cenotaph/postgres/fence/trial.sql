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
        AND tgfoid = to_regproc('cenotaph_rules.judge_' || substring(context FROM 'cenotaph_rules[.](?:judge|settle_row|follow)_([0-9]+)'))),
    code, why, cenotaph_private.caller(), current_setting('application_name')
  FROM nextval('cenotaph.trial_n_seq') n WHERE n <= 1000000;
  RETURN true;
END $$;
