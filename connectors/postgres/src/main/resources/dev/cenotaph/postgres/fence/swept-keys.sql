-- Whose a key was, once a sweep has taken its row away. A late write under that key is refused in their name.
-- See SweptKeys.java for the kinds.
CREATE TABLE IF NOT EXISTS cenotaph.swept_key (
  attached integer,
  kind text COLLATE "C",
  digest bytea,
  owner text COLLATE "C" NOT NULL,
  PRIMARY KEY (attached, kind, digest)
);

DO $$
BEGIN
  IF NOT (SELECT relrowsecurity FROM pg_class WHERE oid = 'cenotaph.swept_key'::regclass) THEN
    ALTER TABLE cenotaph.swept_key ENABLE ROW LEVEL SECURITY;
  END IF;
END $$;

-- A key may be an e-mail address, so only this is stored. It is the same under any session's settings.
CREATE OR REPLACE FUNCTION cenotaph_private.digest(key anyelement) RETURNS bytea STABLE LANGUAGE plpgsql
SET timezone = 'UTC' SET datestyle = 'ISO' SET bytea_output = 'hex' AS $$
BEGIN
  RETURN pg_catalog.substr(pg_catalog.sha256(pg_catalog.convert_to(key::pg_catalog.text, pg_catalog.getdatabaseencoding())), 1, 16);
END $$;

-- The SQL for the digest of the primary key of the row t, or null. With no such key, a cleared row is known by the
-- columns that no sweep changes. That only gives a name to a write which is refused anyway.
CREATE OR REPLACE FUNCTION cenotaph_private.row_digest_sql(table_id integer, kind text, part oid) RETURNS text STABLE
LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT 'cenotaph_private.digest(ROW(' || string_agg('t.' || quote_ident(attname), ', '
      ORDER BY array_position(conkey, attnum), attname) || '))'
    FROM pg_attribute LEFT JOIN pg_constraint ON conrelid = attrelid AND contype = 'p'
    WHERE attrelid = part AND attnum > 0 AND NOT attisdropped AND coalesce(attnum = ANY (conkey), kind = 'cleared'
      AND attgenerated = '' AND attname NOT IN (SELECT unnest(columns) FROM cenotaph.attached WHERE id = table_id)));
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.row_digest(table_id integer, kind text, part oid, fields anyelement, OUT digest bytea)
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('SELECT %s FROM (SELECT ($1).*) t', coalesce(cenotaph_private.row_digest_sql(table_id, kind, part), 'NULL'))
    INTO digest USING fields;
END $$;

-- Whether the caller's snapshot may be older than a sweep that has committed.
CREATE OR REPLACE FUNCTION cenotaph_private.may_miss_a_sweep() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN current_setting('transaction_isolation') NOT LIKE 'read %committed' AND NOT cenotaph_private.attaching();
END $$;

-- Whether a table may have any swept key of this kind.
CREATE OR REPLACE FUNCTION cenotaph_private.any_swept(table_id integer, of_kind text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM (SELECT FROM cenotaph.swept_key WHERE attached = table_id AND kind = of_kind ORDER BY digest LIMIT 1) first)
    OR (current_setting('transaction_isolation') <> 'read committed' AND cenotaph_private.may_miss_a_sweep());
END $$;

-- A snapshot may be older than the sweep, so one that finds nothing asks again by what is committed now.
CREATE OR REPLACE FUNCTION cenotaph_private.swept_owner(attached integer, kind text, digest bytea) RETURNS text
STRICT LANGUAGE plpgsql AS $$
DECLARE
  about jsonb := jsonb_build_array(attached, kind, encode(digest, 'hex'));
  owner text := cenotaph_private.answer('swept key', about);
BEGIN
  IF owner IS NULL AND cenotaph_private.may_miss_a_sweep() THEN
    RETURN cenotaph_private.ask_anew('swept key', about);
  END IF;
  RETURN owner;
END $$;

-- Refuses a write under a key that was this owner's, if there is one. A writer who has carried the subject's new
-- generation is not late.
CREATE OR REPLACE FUNCTION cenotaph_private.refuse_late(owner text) RETURNS void STRICT LANGUAGE plpgsql AS $$
BEGIN
  PERFORM cenotaph_private.admit(cenotaph_private.subject_of(owner),
    coalesce(cenotaph_private.carried(cenotaph_private.subject_of(owner)), cenotaph_private.generation_of(owner)));
END $$;

-- Whether no join expects this key of a table to be reused. A table's swept keys do not say which columns they were in.
-- So every join to it must go by these, unless the key has a UUID, which no other key has by chance.
CREATE OR REPLACE FUNCTION cenotaph_private.is_never_reused(table_id integer, key_columns name[], has_uuid boolean)
RETURNS boolean STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT bool_and(link ->> 'kind' = 'PARENT'
        AND CASE WHEN joined <@ key_columns AND joined @> key_columns THEN link ->> 'reuse' = 'never' ELSE has_uuid END)
      FROM cenotaph.attached keyed, cenotaph.attached a, jsonb_array_elements(a.rule -> 'links') link,
        LATERAL (SELECT array_agg(value::name) FROM jsonb_each_text(nullif(link #> '{via,on}', 'null'))) pairs (joined)
      WHERE keyed.id = table_id AND joined IS NOT NULL
        AND keyed.relation = CASE link ->> 'kind' WHEN 'PARENT' THEN to_regclass(link #>> '{via,table}') ELSE a.relation END);
END $$;

-- Refuses a row that would take such a key from the erased subject who had it. It is the condition of a trigger that
-- never runs, so the row has been judged already.
CREATE OR REPLACE FUNCTION cenotaph_private.refuse_swept(table_id integer, key_columns name[], has_uuid boolean, key anyelement, owners text[])
RETURNS boolean STRICT LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  former text;
BEGIN
  IF cenotaph_private.any_swept(table_id, 'key') AND key IS NOT NULL THEN
    former := cenotaph_private.swept_owner(table_id, 'key', cenotaph_private.digest(key));
  END IF;
  IF former IS NULL THEN
    RETURN false;
  ELSIF cenotaph_private.subject_of(former) IN (SELECT cenotaph_private.subject_of(o) FROM unnest(owners) o WHERE o <> '?')
      OR (owners = '{?}' AND cenotaph_private.carried(cenotaph_private.subject_of(former)) IS NOT NULL)
      -- The anonymized row itself may change partitions, or be restored.
      OR (owners = '{}' AND (current_setting('cenotaph.moving_' || table_id, true) <> '' OR NOT cenotaph_private.caller_is_bound()))
      OR cenotaph_private.is_never_reused(table_id, key_columns, has_uuid) IS NOT TRUE THEN
    RETURN false;
  END IF;
  -- A row that names nobody else is most likely a late copy of the swept one.
  PERFORM cenotaph_private.refuse_late(former) WHERE owners <@ '{?}';
  PERFORM cenotaph_private.audit_owner(nullif(owners[1], '?'), 'key_in_use', table_id);
  RAISE 'cenotaph: this % was that of an erased subject''s row', array_to_string(key_columns, ' and ')
    USING ERRCODE = 'CE004', HINT = 'Fetch a new key, and retry. If keys are used twice on purpose, say so in each join''s "reused".';
END $$;

-- Whether a foreign key of these columns is checked at the end of each statement.
CREATE OR REPLACE FUNCTION cenotaph_private.is_checked_at_once(part oid, columns name[]) RETURNS boolean STABLE
LANGUAGE plpgsql AS $$
BEGIN
  RETURN current_setting('session_replication_role') <> 'replica' AND EXISTS (
    SELECT FROM pg_constraint WHERE conrelid = part AND contype = 'f' AND NOT condeferred
      AND columns <@ ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = part AND attnum = ANY (conkey)));
END $$;

-- Keeps track of a cleared row that gets another primary key.
CREATE OR REPLACE FUNCTION cenotaph_private.follow_cleared(table_id integer, was bytea, now bytea) RETURNS void
STRICT LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO cenotaph.swept_key SELECT attached, kind, now, owner FROM cenotaph.swept_key
  WHERE was <> now AND (attached, kind, digest) = (table_id, 'cleared', was)
  ON CONFLICT (attached, kind, digest) DO UPDATE SET owner = excluded.owner;
END $$;

-- The name by which the team says that a table's primary keys are used again, unless it has said so.
CREATE OR REPLACE FUNCTION cenotaph_private.key_to_accept(table_id integer, OUT name text, OUT is_a_number boolean)
STABLE LANGUAGE plpgsql AS $$
BEGIN
  SELECT conindid::regclass::text, NOT EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    WHERE attrelid = conrelid AND attnum = ANY (conkey) AND NOT ARRAY[t.oid, typbasetype] && '{int2, int4, int8, uuid}'::regtype[]::oid[])
  INTO name, is_a_number FROM cenotaph.attached a JOIN pg_constraint ON conrelid = a.relation AND contype = 'p' WHERE a.id = table_id;
  name := coalesce(name, (SELECT relation || '_pkey' FROM cenotaph.attached a WHERE a.id = table_id));
  name := CASE WHEN name NOT IN (TABLE cenotaph.accepted) THEN name END;
END $$;

-- Refuses a row with these owners that has the primary key of the former owner's. As nobody's, it is most likely a late
-- copy. As someone else's, it may be one from before a move, unless the key is a name, which people pass on.
CREATE OR REPLACE FUNCTION cenotaph_private.refuse_swept_row(table_id integer, owners text[], former text) RETURNS void
STRICT LANGUAGE plpgsql AS $$
DECLARE
  key record := cenotaph_private.key_to_accept(table_id);
  way_on text := format('If this table''s keys are used again on purpose, put "%s" in "accept", and attach.', key.name);
  detail text;
BEGIN
  IF key.name IS NULL OR cenotaph_private.subject_of(former) IN (SELECT cenotaph_private.subject_of(o) FROM unnest(owners) o) THEN
    RETURN;
  ELSIF owners = '{}' THEN
    PERFORM cenotaph_private.refuse_late(former);
  ELSIF key.is_a_number IS NOT FALSE THEN
    PERFORM cenotaph_private.audit_owner(nullif(owners[1], '?'), 'key_in_use', table_id);
    RAISE 'cenotaph: this key was that of an erased subject''s row' USING ERRCODE = 'CE004', HINT = 'Fetch a new key. ' || way_on;
  END IF;
EXCEPTION WHEN SQLSTATE 'CE001' THEN
  GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
  RAISE USING MESSAGE = SQLERRM, ERRCODE = 'CE001', DETAIL = detail, HINT = 'Drop this write. ' || way_on;
END $$;

-- An owner of the hidden row that has a new row's primary key, which an insert may pass over without a word. "owners" is
-- the SQL for those of a row t. Under a stricter isolation level, this look would make inserts conflict.
CREATE OR REPLACE FUNCTION cenotaph_private.hidden_holder(part oid, fields anyelement, owners text, OUT owner text)
LANGUAGE plpgsql AS $$
DECLARE
  same_key text := (SELECT string_agg(format('t.%1$I OPERATOR(%2$s.=) ($1).%1$I', attname, opcnamespace::regnamespace), ' AND ')
    FROM pg_index, unnest(indkey::int2[], indclass::oid[]) k (number, class) JOIN pg_opclass c ON c.oid = class, pg_attribute
    WHERE indrelid = part AND indisprimary AND attrelid = part AND attnum = number);
BEGIN
  IF same_key IS NOT NULL AND current_setting('transaction_isolation') <> 'serializable' THEN
    EXECUTE format('SELECT (%2$s)[1] FROM ONLY %1$s t WHERE %3$s AND %2$s <@ cenotaph_private.erased(%2$s)', part::regclass, owners, same_key)
      INTO owner USING fields;
  END IF;
END $$;

-- The owners that table/unlinked.sql has noted for one link, or for all if the name is null. It is null if there are none.
CREATE OR REPLACE FUNCTION cenotaph_private.noted_owners(note jsonb, link text) RETURNS text[] IMMUTABLE
RETURN (SELECT array_agg(DISTINCT owner) FROM jsonb_each(note), jsonb_array_elements_text(value) owner WHERE (key = link) IS NOT FALSE);
