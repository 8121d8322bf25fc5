-- A delete, or a write of a joined row, has no column that would show it to be stale.
CREATE OR REPLACE FUNCTION ${carried}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
BEGIN
  IF NOT cenotaph_private.needs_no_judge() THEN
    PERFORM cenotaph_private.admit_declared(), cenotaph_private.admit_carried(${old_owners} || ${new_owners});
  END IF;
  RETURN NULL;
END ${quote};

-- Stops a trigger, rule or key of the team's, set off by a sweep, from doing what the sweep itself may not.
-- An update of a kept row is left out, or a running total would block the erasure.
CREATE OR REPLACE FUNCTION ${spare}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS ${quote}
#variable_conflict use_variable
DECLARE
  erased text[] := cenotaph_private.erased(${old_owners});
  live boolean := NOT ${old_owners} <@ erased;
  kept boolean := CASE WHEN erased = '{}' THEN false ELSE ${kept} END;
BEGIN
  IF cenotaph_private.needs_no_judge() THEN
    RETURN NEW;
  ELSIF TG_OP = 'DELETE' AND erased <> '{}' AND NOT (${anonymizes} OR live OR kept) THEN
    RETURN OLD;
  ELSIF TG_OP = 'UPDATE' AND kept THEN
    RETURN NULL;
  ELSIF TG_OP = 'UPDATE' AND (cenotaph_private.erased(${old_names}) <> '{}'
      OR (${marked} AND (NOT live OR OLD.xmin = pg_current_xact_id()::xid))) THEN
    RETURN NEW;
  END IF;
  RAISE 'a trigger, rule or key would % a row of % that this erasure must leave as it is', lower(TG_OP), TG_RELID::regclass;
END ${quote};

-- A foreign key's cascade passes beneath row-level security, and so reaches kept rows that its causer cannot see.
-- So does its SET NULL or SET DEFAULT. A row that follows a changed key loses nothing.
CREATE OR REPLACE FUNCTION ${stop_cascade}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS ${quote}
DECLARE
  context text;
BEGIN
  IF TG_OP = 'UPDATE' THEN
    GET DIAGNOSTICS context = PG_CONTEXT;
    IF split_part(context, chr(10), 2) !~ 'UPDATE .* = (NULL|DEFAULT) WHERE [$]1.* OPERATOR[(]' THEN
      RETURN NEW;
    END IF;
  END IF;
  IF NOT ${old_shows} THEN
    IF cenotaph_private.caller_is_bound() AND ${kept} THEN
      RAISE 'cenotaph: this would % an erased subject''s row of %, which is hidden and must be kept', lower(TG_OP), TG_RELID::regclass
        USING ERRCODE = 'dependent_objects_still_exist', HINT = 'Leave the row that it refers to until its time is up.';
    END IF;
  ELSIF cenotaph_private.snapshot_is_old() AND cenotaph_private.caller_is_bound() THEN
    IF NOT cenotaph_private.shows(${old_owners}, NULL) THEN
      PERFORM cenotaph_private.refuse_losing_kept(TG_RELID::regclass::text);
    END IF;
  END IF;
  RETURN CASE TG_OP WHEN 'UPDATE' THEN NEW ELSE OLD END;
END ${quote};

-- Puts one owner in the place of another, in every stamp.
CREATE OR REPLACE FUNCTION ${replace_owner}(was text, now text) RETURNS void LANGUAGE plpgsql AS ${quote}
#variable_conflict use_variable
DECLARE
  voice text[] := cenotaph_private.hush();
BEGIN
  ${replace_in_stamps}
  PERFORM cenotaph_private.speak(voice);
END ${quote};

-- Whether a row that apps can update still has this subject, at this generation, in a subject column.
CREATE OR REPLACE FUNCTION ${has_id}(text, bigint) RETURNS boolean LANGUAGE plpgsql SET jit = off AS ${quote}
BEGIN
  RETURN (SELECT ${shows_id} FROM cenotaph_private.as_target($1, $2) w);
END ${quote};

-- For cenotaph.fill_hidden.
CREATE OR REPLACE FUNCTION ${fill_hidden}(regclass, name, text) RETURNS void LANGUAGE plpgsql SET jit = off AS ${quote}
DECLARE
  voice text[] := cenotaph_private.hush();
BEGIN
  EXECUTE format('UPDATE %s t SET %2$I = %3$L WHERE num_nulls(t.%2$I) = 1 AND NOT ', $1, $2, $3) || ${shows};
  PERFORM cenotaph_private.speak(voice);
END ${quote};

-- For cenotaph.restamp. See settle.sql for the setting.
CREATE OR REPLACE FUNCTION ${restamp}(OUT total bigint) LANGUAGE plpgsql SET enable_partition_pruning = off AS ${quote}
#variable_conflict use_variable
DECLARE
  voice text[] := cenotaph_private.hush();
  changed bigint;
BEGIN
  total := 0;
  ${follow_parents}
  PERFORM cenotaph_private.speak(voice);
END ${quote};

-- For a table that is becoming a partition: whether it shows a row whose parent has gone, and could have moved first.
CREATE OR REPLACE FUNCTION ${may_have_missed_a_move}(regclass, OUT doubtful boolean) LANGUAGE plpgsql
SET jit = off SET enable_partition_pruning = off AS ${quote}
BEGIN
  EXECUTE format(${shows_an_orphan}, $1) INTO doubtful;
END ${quote};

-- For undated.sql: notes the reopened subjects that have rows of their first generation.
CREATE OR REPLACE FUNCTION ${find_undated}() RETURNS void LANGUAGE plpgsql SET jit = off AS ${quote}
BEGIN
  INSERT INTO cenotaph.undated_subject SELECT w.subject, w.generation, ${id} FROM cenotaph_private.reopened w
  WHERE ${has_first_rows} ON CONFLICT DO NOTHING;
END ${quote};

-- Gives those rows to the subject's present generation.
CREATE OR REPLACE FUNCTION ${renew}(text, bigint) RETURNS void LANGUAGE plpgsql SET jit = off AS ${quote}
#variable_conflict use_variable
DECLARE
  voice text[] := cenotaph_private.hush();
BEGIN
  ${renew_generations}
  PERFORM ${replace_owner}('1:' || $1, $2 || ':' || $1);
  PERFORM cenotaph_private.speak(voice);
END ${quote};
