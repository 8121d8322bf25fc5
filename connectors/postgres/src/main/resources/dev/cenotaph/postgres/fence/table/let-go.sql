-- Notes a link that the app has cleared in a table that moves, and its live owners. See cleared-links.sql.
CREATE OR REPLACE FUNCTION ${function}_later() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
#variable_conflict use_variable
DECLARE
  parents integer;
BEGIN
  -- The row's last owner may have been erased since it was judged.
  IF NOT cenotaph_private.replicating() AND cenotaph_private.inherit(${old_owners}, 'never', ${id}) IS NOT NULL THEN
    parents := ${parents};
    IF ${may_have_gone} THEN
      PERFORM cenotaph_private.refuse_orphan(NEW.${stamp}, ${id});
    END IF;
    PERFORM cenotaph_private.let_go_later(ROW('${link}', TG_RELID, pg_relation_filenode(TG_RELID), NEW.ctid,
      cenotaph_private.row_digest(${id}, 'cleared', TG_RELID, NEW), jsonb_build_object(${key}, 'cenotaph_parents', parents), cenotaph_private.live(NEW.${stamp}), NULL));
  END IF;
  RETURN NULL;
END ${quote};

-- Takes those owners off the row, unless what the link led to has gone.
CREATE OR REPLACE FUNCTION ${function}(link cenotaph.cleared_link) RETURNS boolean LANGUAGE plpgsql AS ${quote}
#variable_conflict use_variable
DECLARE
  place tid;
  voice text[];
BEGIN
  IF (SELECT ${parents_now} FROM jsonb_to_record(link.key) was (${key_columns})) < coalesce((link.key -> 'cenotaph_parents')::integer, 1) THEN
    RETURN false;
  ELSIF link.file = pg_relation_filenode(link.part) THEN
    -- The row may have been updated since.
    place := currtid2(link.part::regclass::text, link.place);
  ELSE
    SELECT t.ctid INTO place FROM ${table} t WHERE t.tableoid = link.part AND ${stamped} AND NOT ${has_key}
      AND cenotaph_private.row_digest(${id}, 'cleared', link.part, t.*) = link.digest;
  END IF;
  voice := cenotaph_private.hush(link.part);
  UPDATE ${table} t SET ${stamp} = cenotaph_private.minus(t.${stamp}, link.owners)
  WHERE t.tableoid = link.part AND t.ctid = place AND NOT ${has_key};
  PERFORM cenotaph_private.speak(voice);
  RETURN true;
END ${quote};
