-- Refuses a new row under the primary key of a swept one. It runs once the row is stored, since the insert may have
-- waited at the key's index for the sweep's commit.
CREATE OR REPLACE FUNCTION ${check_key}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
BEGIN
  IF current_setting('check_function_bodies') = 'off' THEN
    PERFORM cenotaph_private.note_reload(TG_RELID);
  END IF;
  IF cenotaph_private.any_swept(${id}, 'unlinked') AND NOT (cenotaph.sweeping() OR cenotaph_private.replicating()) THEN
    PERFORM cenotaph_private.refuse_swept_row(${id}, ${new_owners}, cenotaph_private.swept_owner(${id}, 'unlinked',
      cenotaph_private.row_digest(${id}, 'unlinked', TG_RELID, NEW)));
  END IF;
  RETURN NULL;
END ${quote};

-- While the team's triggers run for a row, notes those of its owners that only a stamp names, by their links.
CREATE OR REPLACE FUNCTION ${note_firing}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
BEGIN
  PERFORM set_config('cenotaph.firing_' || pg_trigger_depth(), CASE WHEN TG_ARGV[0] = 'begin' AND NOT cenotaph.sweeping()
    THEN nullif(jsonb_strip_nulls(jsonb_build_object(${unnamed})), '{}')::text END, true);
  RETURN CASE TG_OP WHEN 'UPDATE' THEN NEW ELSE OLD END;
END ${quote};
