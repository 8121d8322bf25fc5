-- Stamps and judges each inserted or updated row of one table.
CREATE OR REPLACE FUNCTION ${judge}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
#variable_conflict use_variable
DECLARE
  was text[];
  subject text;
  context text;
  digest bytea;
  -- A foreign key's action is part of someone else's write, and brings no data of its own.
  by_key boolean;
BEGIN
  IF pg_trigger_depth() > 1 OR current_setting('session_replication_role') = 'replica' THEN
    IF cenotaph_private.needs_no_judge() THEN
      IF TG_OP = 'INSERT' AND pg_trigger_depth() > 1 AND cenotaph_private.replicating() THEN
        ${stamp_unjudged}
      END IF;
      IF TG_OP = 'UPDATE' THEN
        ${leave_nothing_behind}
        ${drop_spent_mark}
        ${flag_move}
      END IF;
      RETURN NEW;
    END IF;
    ${adopt}
  END IF;

  -- The short way, for rows whose owners were never erased.
  IF TG_OP = 'INSERT' THEN
    IF ${may_be_plain} THEN
      ${stamp_plainly}
      IF ${is_linked} AND cenotaph_private.plain(${stamped_plainly}) THEN
        RETURN NEW;
      END IF;
      ${unstamp}
    END IF;
  ELSIF ${unchanged} THEN
    IF ${unmarked} AND NOT cenotaph.sweeping() AND cenotaph_private.plain(${old_owners}) THEN
      RETURN NEW;
    END IF;
  END IF;

  IF TG_OP = 'INSERT' AND current_setting('cenotaph.loading', true) <> '' THEN
    IF cenotaph_private.load(TG_RELID, ${id}) THEN
      RETURN NEW;
    END IF;
  END IF;

  IF NOT cenotaph_private.open() THEN
    PERFORM cenotaph_private.audit_unverified(coalesce((${old_owners})[1], (${offered})[1]));
    PERFORM cenotaph.closed();
  END IF;

  IF TG_OP = 'INSERT' THEN
    -- An update that takes a row to another partition inserts it there, and runs no trigger after the update.
    IF current_setting('cenotaph.moving_${id}', true) <> '' THEN
      IF current_setting('cenotaph.moving_owner_${id}', true) <> '' THEN
        PERFORM cenotaph_private.refuse_move(nullif(current_setting('cenotaph.moving_owner_${id}'), '?'), ${id},
          'A row that others join cannot change its owner and its partition in one update.');
      END IF;
      IF current_setting('cenotaph.moving_${id}') = ${links} THEN
        RETURN NEW;
      END IF;
    END IF;
    IF ${states_something} THEN
      PERFORM cenotaph_private.require_named_columns(TG_RELID);
    END IF;
    -- The trigger that checks its key could not tell whether the writer has stated that the row is nobody's.
    IF set_config('cenotaph.unlinked', (${is_unlinked})::text, true) = 'true' AND NOT cenotaph.sweeping() THEN
      PERFORM cenotaph_private.refuse_swept_row(${id}, '{}', cenotaph_private.hidden_holder(TG_RELID, NEW, ${owners_of_t}));
    END IF;
    ${insert_steps}
    -- What a sweep's trigger inserts for nobody, under a shared parent or under a reused key may be a copy too.
    IF cenotaph.sweeping() AND ${may_be_a_copy} THEN
      RETURN NULL;
    END IF;
    ${pin_no_hidden_row}
    ${mark_new_row}
    ${insert_copies_nothing}
    RETURN NEW;
  END IF;

  -- A sweep's own update is not judged. What its triggers may change is decided by the trigger zzz_cen_sweep.
  IF cenotaph.sweeping() AND (pg_trigger_depth() = 1 OR ${unchanged}) THEN
    ${keep_cleared}
    ${update_copies_nothing}
    PERFORM cenotaph_private.note_move(${id}, TG_RELID, ${links}, NULL);
    RETURN NEW;
  END IF;
  -- The context's second line is the statement that fired this trigger.
  GET DIAGNOSTICS context = PG_CONTEXT;
  by_key := pg_trigger_depth() > 1 AND split_part(context, chr(10), 2) LIKE '%UPDATE % WHERE $_%OPERATOR(%';
  IF NOT by_key AND cenotaph_private.inherit(${old_owners}, 'never', ${id}) IS NULL THEN
    RETURN NULL;
  END IF;
  ${update_steps}
  ${pin_no_hidden_row}
  ${keep_mark}
  ${drop_spent_mark}
  ${leave_nothing_behind}
  ${flag_move}
  ${update_copies_nothing}
  PERFORM cenotaph_private.note_move(${id}, TG_RELID, ${links}, CASE
    WHEN ${is_a_parent} AND ${old_owners} <> ${new_owners} THEN coalesce((${old_owners})[1], '?') END);
  RETURN NEW;
END ${quote};
