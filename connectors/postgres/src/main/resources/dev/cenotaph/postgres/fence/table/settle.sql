-- Gives one pending row its owners, or refuses the transaction. The rows that it joins come first. It goes by the
-- row's place, since an index keeps an entry for every row that was ever pending, until it is vacuumed.
-- Version 18.6 can crash if it prunes partitions by a row's column after a look-up has waited for a lock.
CREATE OR REPLACE FUNCTION ${settle_row}(part oid, place tid) RETURNS void LANGUAGE plpgsql
SET enable_partition_pruning = off AS ${quote}
#variable_conflict use_variable
DECLARE
  joined record;
  voice text[];
BEGIN
  ${settle_joined}
  -- A row that has changed since has another place, and is settled by its own trigger if it is still pending.
  IF EXISTS (SELECT FROM ${table} t WHERE t.tableoid = part AND t.ctid = place) THEN
    voice := cenotaph_private.hush(part);
    UPDATE ${table} t SET ${settled_stamps} WHERE t.tableoid = part AND t.ctid = place;
    PERFORM cenotaph_private.speak(voice);
  END IF;
END ${quote};

CREATE OR REPLACE FUNCTION ${settle}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
BEGIN
  IF cenotaph_private.replicating() THEN
    RETURN NULL;
  ELSIF cenotaph_private.steps_aside(${id}, TG_RELID) THEN
    -- The statement that is about to run may add a check which would refuse a later update.
    IF NOT ${has_its_parents} THEN
      RETURN NULL;
    END IF;
  END IF;
  PERFORM ${settle_row}(TG_RELID, NEW.ctid);
  RETURN NULL;
END ${quote};

-- Has the triggers of pending rows queued again. See cenotaph.postponed in event-triggers.sql.
CREATE OR REPLACE FUNCTION ${touch_pending}(part regclass) RETURNS boolean LANGUAGE plpgsql AS ${quote}
DECLARE
  voice text[] := cenotaph_private.hush(part);
  touched bigint;
BEGIN
  EXECUTE format(${touch}, part);
  GET DIAGNOSTICS touched = ROW_COUNT;
  PERFORM cenotaph_private.speak(voice);
  RETURN touched > 0;
END ${quote};
