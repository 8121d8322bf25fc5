-- Keys and rows are recorded by hashes of their texts, so an enum's value that they may have must keep its label.

CREATE OR REPLACE VIEW cenotaph_private.present_label AS
SELECT DISTINCT enumtypid::regtype AS type, enumlabel AS label
FROM cenotaph.attached, jsonb_each(rule -> 'types') t JOIN pg_enum ON enumtypid::regtype::text = t.value ->> 'name'
WHERE enumtypid::regtype::text NOT IN (TABLE cenotaph.accepted);

CREATE OR REPLACE VIEW cenotaph_private.lost_label AS
SELECT * FROM cenotaph.label WHERE type IN (SELECT type FROM cenotaph_private.present_label)
  AND (EXISTS (SELECT FROM cenotaph.key WHERE kind <> 'padding') OR EXISTS (SELECT FROM cenotaph.former WHERE kind <> 'padding'))
EXCEPT TABLE cenotaph_private.present_label;

CREATE OR REPLACE FUNCTION cenotaph_private.note_labels() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  DELETE FROM cenotaph.label WHERE (type, label) NOT IN (
    TABLE cenotaph_private.present_label UNION ALL TABLE cenotaph_private.lost_label);
  -- A label that has taken a lost one's place must be free to go again.
  INSERT INTO cenotaph.label SELECT * FROM cenotaph_private.present_label
  WHERE type NOT IN (SELECT type FROM cenotaph_private.lost_label) EXCEPT TABLE cenotaph.label ON CONFLICT DO NOTHING;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.keep_labels() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  lost record;
BEGIN
  -- Values that were renamed unwatched may be given their labels back one by one.
  IF TG_EVENT = 'ddl_command_start' THEN
    PERFORM set_config('cenotaph.lost_labels', ARRAY(SELECT l::text FROM cenotaph_private.lost_label l)::text, true);
    RETURN;
  END IF;
  FOR lost IN SELECT * FROM cenotaph_private.lost_label l
      WHERE l::text <> ALL (current_setting('cenotaph.lost_labels')::text[]) LOOP
    RAISE 'cenotaph: the value % of % cannot be renamed, since erased keys or rows may be recorded under it',
        quote_literal(lost.label), lost.type
      USING ERRCODE = 'dependent_objects_still_exist', HINT = 'Add a new value, and update the rows to it. '
        'If no subject has ever had this one, name the type in "accept" and attach again.';
  END LOOP;
  PERFORM cenotaph_private.note_labels();
END $$;
