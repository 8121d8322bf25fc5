-- In a table that moves, makes a row nobody's by a link that the app has cleared. It runs at the commit, because a
-- framework also clears links just before it deletes what they lead to, and such a row must keep its owners.
CREATE OR REPLACE FUNCTION ${function}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
#variable_conflict use_variable
DECLARE
  -- The row may have been updated since.
  place tid := currtid2(TG_RELID::regclass::text, NEW.ctid);
  voice text[];
BEGIN
  IF NOT cenotaph_private.replicating() AND ${parent_stays} THEN
    voice := cenotaph_private.hush(TG_RELID);
    UPDATE ${table} t SET ${stamp} = cenotaph_private.minus(t.${stamp}, cenotaph_private.live(NEW.${stamp}))
    WHERE t.tableoid = TG_RELID AND t.ctid = place AND NOT ${has_key};
    PERFORM cenotaph_private.speak(voice);
  END IF;
  RETURN NULL;
END ${quote};
